package dev.keel.broker.cluster;

import dev.keel.broker.identity.GivenUpDisks;
import dev.keel.broker.liveness.QuorumSpread;
import dev.keel.broker.liveness.RosterPeers;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.broker.liveness.gossip.TimedCalls;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out {@code keel cluster give-up}. It needs no root, which may be waiting too. */
record DiskGiveUp(
    GivenUpDisks givenUp, MemberList members, RosterPeers rosterPeers, TimedCalls calls) {
  private static final Logger LOG = LoggerFactory.getLogger(DiskGiveUp.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private static final Failure TOO_FEW =
      Failure.unknown(
          ErrorCode.UNAVAILABLE,
          "The disks are given up here, but most brokers are out of reach: run the command again.");

  void run(ClusterRequest.GiveUp request, ClusterView view, Callback<Done> done) {
    Failure refusal = refusalOf(request.disks(), view);
    if (refusal != null) {
      done.fail(refusal);
    } else if (!request.acceptLoss()) {
      done.ok(Done.DONE);
    } else {
      LOG.warn("An operator gives up the disks of brokers {}.", view.namesOf(request.disks()));
      var note = new ClusterRequest.NoteGivenUp(view.map().lineage().origin(), request.disks());
      givenUp.add(request.disks(), done.delegateFailure(saved -> spread(note, done)));
    }
  }

  private @Nullable Failure refusalOf(List<DiskId> disks, ClusterView view) {
    List<DiskId> fresh = disks.stream().filter(disk -> !givenUp.contains(disk)).distinct().toList();
    List<DiskId> roster = view.map().rosterDisks();
    List<DiskId> running = fresh.stream().filter(members::isUp).toList();
    if (!roster.containsAll(fresh)) {
      return Failure.refused(
          ErrorCode.CONFLICT, "The roster has changed: see keel cluster status, and try again.");
    } else if (!running.isEmpty()) {
      return Failure.refused(
          ErrorCode.CONFLICT,
          "Broker %s is running: give up only brokers that are off for good."
              .formatted(view.namesOf(running).getFirst()));
    } else if (2 * (fresh.size() + roster.stream().filter(givenUp::contains).count())
        >= roster.size()) {
      return Failure.refused(
          ErrorCode.CONFLICT,
          "That would give up half of the cluster's disks: see keel cluster recover root.");
    } else if (view.inMinority()) {
      return Failure.MINORITY;
    } else if (givenUp.all().size() + fresh.size() > GivenUpDisks.MAX_DISKS) {
      return Failure.refused(
          ErrorCode.TOO_LARGE,
          "A cluster can give up at most %d disks: start empty brokers under these ids instead."
              .formatted(GivenUpDisks.MAX_DISKS));
    }
    return null;
  }

  private void spread(ClusterRequest.NoteGivenUp note, Callback<Done> done) {
    QuorumSpread.run(
        rosterPeers,
        (peer, heard) ->
            calls.call(
                peer.address(),
                note,
                CALL_TIMEOUT,
                result -> heard.accept(result instanceof Result.Ok)),
        TOO_FEW,
        done);
  }
}
