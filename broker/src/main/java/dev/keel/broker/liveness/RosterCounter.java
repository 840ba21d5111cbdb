package dev.keel.broker.liveness;

import dev.keel.broker.liveness.gossip.GossipMessenger;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest.CountRoster;
import dev.keel.protocol.wire.ClusterRequest.CountRoster.Counted;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Pings the whole roster, to show that this broker reaches a quorum, and so that whoever reaches
 * this broker is in no minority. Those who ask at about the same time share one count.
 */
public final class RosterCounter {
  private static final Duration SHARED_FOR = Duration.ofMillis(500);

  /** An answer that waits out a stall still counts, as of when the ping was sent. */
  private static final Duration PING_TIMEOUT = MajorityProof.VALID_FOR;

  private static final Failure TOO_FEW =
      Failure.refused(ErrorCode.UNAVAILABLE, "Too few brokers have answered.");

  private final class Count {
    private final long beganNanos = loop.nanoTime();
    private final List<Callback<Done>> waiting = new ArrayList<>();
    private final Set<BrokerId> answered = new HashSet<>();
    private int outstanding;
    private boolean succeeded;

    void begin() {
      List<Broker> others = rosterPeers.others();
      outstanding = others.size();
      others.forEach(peer -> messenger.ping(peer, PING_TIMEOUT, reached -> note(peer, reached)));
    }

    void join(Callback<Counted> done) {
      var counted = new Counted(loop.nanoTime() - beganNanos);
      waiting.add(done.delegateFailure(unused -> done.ok(counted)));
      answerIfOver();
    }

    private void note(Broker peer, boolean reached) {
      outstanding--;
      if (reached && !succeeded) {
        answered.add(peer.id());
        succeeded =
            answered.size() >= rosterPeers.othersForHalf() && rosterPeers.isQuorum(answered);
      }
      answerIfOver();
    }

    private void answerIfOver() {
      if (succeeded || outstanding == 0) {
        List<Callback<Done>> ready = List.copyOf(waiting);
        waiting.clear();
        ready.forEach(
            done -> done.complete(succeeded ? Result.ok(Done.DONE) : Result.failed(TOO_FEW)));
      }
    }
  }

  private final Loop loop;
  private final RosterPeers rosterPeers;
  private final GossipMessenger messenger;
  private @Nullable Count latest;

  public RosterCounter(Loop loop, RosterPeers rosterPeers, GossipMessenger messenger) {
    this.loop = loop;
    this.rosterPeers = rosterPeers;
    this.messenger = messenger;
  }

  boolean hasRosterOf(CountRoster request) {
    return request.cluster().equals(rosterPeers.cluster())
        && rosterPeers.size() >= request.brokers();
  }

  void count(CountRoster request, Callback<Counted> done) {
    if (!hasRosterOf(request)) {
      done.refuse(ErrorCode.UNAVAILABLE, "This broker does not have that roster.");
      return;
    }
    Count count = latest;
    if (count == null
        || loop.nanoTime() - count.beganNanos >= messenger.doubleIfSlow(SHARED_FOR).toNanos()) {
      count = new Count();
      latest = count;
      count.begin();
    }
    count.join(done);
  }
}
