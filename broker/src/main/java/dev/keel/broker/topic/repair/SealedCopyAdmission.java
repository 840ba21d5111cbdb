package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.SealedCopyHolders.Change;
import dev.keel.broker.topic.state.SealedCopyHolders.Holder;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.DataRequest.CheckTenure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Admits a disk's new tenure as the holder of its sealed copies. Mostly the disk still reaches the
 * flush watermark of the last copy that it completed, and so has them all. If not, it was restored:
 * it is asked about each copy, and given the task of completing those that it lacks. One Raft entry
 * admits the disks of a round.
 */
public final class SealedCopyAdmission {
  private static final Duration LINGER = Duration.ofMillis(100);

  private final TopicContext context;
  private final ReplicaCensus census;
  private final ReplicaTaskRunner taskRunner;
  private final Set<DiskId> underWay = new HashSet<>();
  private final List<Change> checked = new ArrayList<>();
  private boolean resigned;

  public SealedCopyAdmission(
      TopicContext context, ReplicaCensus census, ReplicaTaskRunner taskRunner) {
    this.context = context;
    this.census = census;
    this.taskRunner = taskRunner;
  }

  /** The census must be current. */
  public void runRound() {
    for (Broker broker : context.map().roster()) {
      DiskId disk = broker.disk();
      if (!context.countsSealedCopiesOf(disk) && context.isUsable(disk) && underWay.add(disk)) {
        Holder known = context.topics().holders().of(disk);
        check(
            disk,
            known,
            Callback.of(
                now -> enqueue(new Change(disk, known, now)), failure -> underWay.remove(disk)));
      }
    }
  }

  public void resign() {
    resigned = true;
  }

  private void check(DiskId disk, Holder known, Callback<Holder> done) {
    Set<List<DiskId>> lists = census.listsWith(disk);
    if (lists.isEmpty() && !known.tenure().isAfter(context.tenureOf(disk))) {
      done.ok(new Holder(context.tenureOf(disk), null, false));
      return;
    }
    context
        .replicas()
        .call(
            disk,
            new CheckTenure(known.tenure(), known.flushed()),
            done.delegateFailure(
                answer -> {
                  var now = new Holder(answer.now().tenure(), answer.now().flushed(), false);
                  if (answer.hasAll()) {
                    done.ok(now);
                  } else {
                    Mark.SEALED_COPIES_ARE_VERIFIED.reach();
                    verifyEach(disk, census.scan(lists), done.delegateFailure(all -> done.ok(now)));
                  }
                }));
  }

  private void verifyEach(DiskId disk, SealedSegmentScan scan, Callback<Done> done) {
    scan.forEachBatch(
        context.loop(),
        (segments, verified) -> {
          if (resigned) {
            verified.fail(Failure.notLeader(null));
          } else {
            CopyConfirmation.confirm(context, disk, segments, complete -> {}, verified);
          }
        },
        done);
  }

  private void enqueue(Change change) {
    checked.add(change);
    if (checked.size() == 1) {
      context.loop().schedule(LINGER, this::propose);
    }
  }

  private void propose() {
    List<Change> changes = List.copyOf(checked);
    checked.clear();
    context
        .leadership()
        .propose(
            new TopicCommand.AdmitHolders(changes),
            result -> {
              changes.forEach(change -> underWay.remove(change.disk()));
              taskRunner.wake();
            });
  }
}
