package dev.keel.broker.topic.repair;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.PossibleTail;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.BootHistory;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.Departure;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.DiskProgress;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.ClusterRequest.GetWatermarks;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.CheckWatermarks;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.TopicRequest.ListOrphans;
import dev.keel.protocol.wire.TopicRequest.ReadOrphans;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Judges each {@link PossibleTail} once its holder is up.
 *
 * <p>A seal takes the longest copy of a majority, its witnesses, so it leaves out an acknowledged
 * record only if a witness had been rolled back. The holder saw that witness's flush watermarks
 * while the two replicated the record, and the seal recorded the witness's boots. If those cover
 * the watermarks, the tail is the unacknowledged one of a failed writer, even if the witness has
 * since been lost. Any other tail is orphaned, and kept until an operator discards it.
 */
public final class OrphanAudit {
  private static final int READ_BYTES = 512 << 10;

  private enum Witness {
    SOUND,
    IN_DOUBT
  }

  private final TopicContext context;
  private final Set<DiskId> auditing = new HashSet<>();

  public OrphanAudit(TopicContext context) {
    this.context = context;
  }

  /**
   * For each draining disk, how many of its copies may hold acknowledged records beyond the sealed
   * end. A broker that is down cannot be audited, so once it is lost or to be removed, only its
   * orphaned tails count.
   */
  public Map<DiskId, Integer> possibleTailsOfDrainingDisks() {
    ClusterView view = context.view().get();
    Map<DiskId, Integer> counts = new LinkedHashMap<>();
    view.map()
        .departures()
        .forEach(
            (disk, departure) -> {
              boolean auditable =
                  view.isUp(disk) || (departure == Departure.DRAIN && !view.map().isLost(disk));
              long count =
                  context
                      .topics()
                      .tails()
                      .heldBy(disk)
                      .filter(tail -> auditable || tail.isOrphaned())
                      .count();
              if (count > 0) {
                counts.put(disk, (int) count);
              }
            });
    return counts;
  }

  /** The disks that were given up, which keep their copies until they have no possible tail. */
  public List<DiskId> givenUpHolders() {
    return context.topics().tails().holders().stream()
        .filter(context.view().get()::isGivenUp)
        .toList();
  }

  public void runRound() {
    context.topics().tails().holders().stream()
        .filter(holder -> context.isUsable(holder) || context.view().get().isBackForExport(holder))
        .forEach(this::audit);
  }

  public ListOrphans.Tails list(TopicName topic) {
    return new ListOrphans.Tails(
        context.topics().orphanedTails().stream()
            .filter(tail -> tail.topic().equals(topic))
            .toList());
  }

  /** Gives no batch if the holder's copy is damaged there, which no retry would change. */
  public void read(ReadOrphans request, Callback<ReadCopy.Batches> done) {
    OrphanedTail tail = request.tail();
    if (context.topics().lists(tail)) {
      ReadCopy readCopy = new ReadCopy(tail.segment(), request.from(), tail.to(), READ_BYTES, true);
      Callback<ReadCopy.Batches> noneIfDamaged =
          Callback.of(
              done::ok,
              failure ->
                  done.complete(
                      failure.code() == ErrorCode.MOVED
                          ? Result.ok(new ReadCopy.Batches(List.of(), Bytes.EMPTY))
                          : Result.failed(failure)));
      context.replicas().call(tail.holder(), readCopy, noneIfDamaged);
    } else {
      done.refuse(ErrorCode.CONFLICT, "The orphaned tail " + tail.name() + " has been discarded.");
    }
  }

  public void discard(OrphanedTail tail, Callback<Done> done) {
    context.leadership().propose(new TopicCommand.DiscardTail(tail), done);
  }

  private void audit(DiskId holder) {
    List<PossibleTail> tails =
        context
            .topics()
            .tails()
            .heldBy(holder)
            .filter(tail -> !tail.isOrphaned())
            .limit(TopicCommand.MAX_SEGMENTS)
            .toList();
    if (!tails.isEmpty() && auditing.add(holder)) {
      Callback<Done> finished = result -> auditing.remove(holder);
      context
          .replicas()
          .call(
              holder,
              new DataRequest.MeasureCopies(tails.stream().map(PossibleTail::segment).toList()),
              finished.delegateFailure(ends -> judge(holder, tails, ends.held(), finished)));
    }
  }

  private void judge(
      DiskId holder, List<PossibleTail> tails, Map<SegmentId, Long> ends, Callback<Done> done) {
    Predicate<PossibleTail> exists = tail -> requireNonNull(ends.get(tail.segment())) > tail.from();
    List<BootHistory> witnesses =
        tails.stream()
            .filter(exists)
            .flatMap(tail -> tail.witnesses().stream())
            .distinct()
            .toList();
    Gather.<BootHistory, Witness>each(
        witnesses,
        (witness, examined) -> examine(holder, witness, examined),
        results -> {
          List<SegmentId> harmless = new ArrayList<>();
          Map<SegmentId, Long> orphaned = new LinkedHashMap<>();
          for (PossibleTail tail : tails) {
            if (!exists.test(tail)) {
              harmless.add(tail.segment());
              continue;
            }
            List<Witness> examined =
                Gather.values(
                    tail.witnesses().stream().map(witnesses::indexOf).map(results::get).toList());
            if (tail.isRevived() || examined.contains(Witness.IN_DOUBT)) {
              Mark.TAIL_IS_ORPHANED.reach();
              orphaned.put(tail.segment(), requireNonNull(ends.get(tail.segment())));
            } else if (examined.size() == tail.witnesses().size()) {
              Mark.TAIL_IS_DISMISSED.reach();
              harmless.add(tail.segment());
            }
          }
          if (harmless.isEmpty() && orphaned.isEmpty()) {
            done.ok(Done.DONE);
          } else {
            haveMarked(
                holder,
                tails.stream().filter(exists).filter(PossibleTail::isRevived).toList(),
                () ->
                    context
                        .leadership()
                        .propose(new TopicCommand.JudgeTails(holder, harmless, orphaned), done));
          }
        });
  }

  /**
   * A successor's descriptor includes the records of a gap, so only the mark of its holder's audit
   * keeps a recovery from putting back a tail that has been republished. A failure hides no tail.
   */
  private void haveMarked(DiskId holder, List<PossibleTail> tails, Runnable then) {
    Gather.<PossibleTail, DiskProgress>each(
        tails,
        (tail, marked) ->
            context.replicas().call(holder, new DataRequest.AuditCopy(tail.segment()), marked),
        results -> then.run());
  }

  private void examine(DiskId holder, BootHistory witness, Callback<Witness> done) {
    watermarksAt(
        holder,
        witness,
        done.delegateFailure(
            seen -> {
              boolean covered = witness.coversAll(seen);
              boolean lost = !context.map().isServing(witness.disk());
              if (covered && lost) {
                askEveryBroker(witness, done);
              } else if (covered) {
                done.ok(Witness.SOUND);
              } else if (lost) {
                done.ok(Witness.IN_DOUBT);
              } else {
                askWitness(witness.disk(), seen, done);
              }
            }));
  }

  /** The holder may have missed the boot of the seal, and heard a later one. */
  private void askWitness(DiskId witness, List<FlushWatermark> seen, Callback<Witness> done) {
    context
        .replicas()
        .call(
            witness,
            new CheckWatermarks(seen),
            Callback.of(
                matched -> done.ok(Witness.SOUND),
                failure ->
                    done.complete(
                        failure.code() == ErrorCode.CONFLICT
                            ? Result.ok(Witness.IN_DOUBT)
                            : Result.failed(failure))));
  }

  /** A lost witness may be behind a watermark that only another broker has. */
  private void askEveryBroker(BootHistory witness, Callback<Witness> done) {
    Gather.<DiskId, List<FlushWatermark>>all(
        context.map().serving().stream().map(Broker::disk).filter(context::isUsable).toList(),
        (broker, seen) -> watermarksAt(broker, witness, seen),
        done.delegateFailure(
            seen ->
                done.ok(
                    seen.stream().flatMap(List::stream).anyMatch(witness::isBehind)
                        ? Witness.IN_DOUBT
                        : Witness.SOUND)));
  }

  private void watermarksAt(DiskId broker, BootHistory of, Callback<List<FlushWatermark>> done) {
    context
        .replicas()
        .call(
            broker,
            new GetWatermarks(context.map().lineage().origin(), of.disk()),
            done.delegateFailure(
                seen ->
                    done.ok(seen.watermarks().stream().filter(of::mayBeOfThisTenure).toList())));
  }
}
