package dev.keel.broker.segment;

import dev.keel.broker.identity.DiskIdentity;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.wire.DataRequest.CheckTenure;
import dev.keel.protocol.wire.DataRequest.CompleteCopy;
import dev.keel.protocol.wire.DataRequest.ConfirmCopies;
import dev.keel.protocol.wire.DataRequest.DeleteCopy;
import dev.keel.protocol.wire.DataRequest.Fence;
import dev.keel.protocol.wire.DataRequest.FillCopy;
import dev.keel.protocol.wire.DataRequest.MeasureCopies;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.DataRequest.Replicate;
import dev.keel.protocol.wire.DataRequest.Seek;
import dev.keel.protocol.wire.DataRequest.SeekEach;
import dev.keel.protocol.wire.DataRequest.StoreSettings;
import dev.keel.protocol.wire.Notice;
import dev.keel.storage.SegmentStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Handles the requests that this broker gets as a replica: to replicate, fence, complete, read and
 * delete copies.
 */
public final class ReplicaRequestHandler {

  private static final Failure BEING_REPAIRED =
      Failure.refused(ErrorCode.UNAVAILABLE, "This broker's copy of the segment is being mended.");

  private final DataContext context;
  private final SegmentStore store;
  private final SegmentWriters writers;
  private final DiskIdentity identity;
  private final Consumer<Tenure> onSuperseded;
  private final CopyFetcher copyFetcher;
  private final Backfill backfill;
  private final RepairReadQueue repairReadQueue;
  private final DeletionCheck deletionCheck;

  /** The damaged copies whose last repair for a seal found no replica with the missing records. */
  private final Set<SegmentId> beyondRepair = new HashSet<>();

  public ReplicaRequestHandler(
      DataContext context,
      SegmentWriters writers,
      DiskIdentity identity,
      Consumer<Tenure> onSuperseded) {
    this.onSuperseded = onSuperseded;
    this.identity = identity;
    this.context = context;
    this.store = context.store();
    this.writers = writers;
    this.copyFetcher = new CopyFetcher(context, writers.admission());
    this.backfill = new Backfill(context.loop(), copyFetcher);
    this.repairReadQueue = new RepairReadQueue(context);
    this.deletionCheck = new DeletionCheck(context);
  }

  public void replicate(Replicate request, Callback<Replicate.Rejections> done) {
    noteNamed(request.tenure());
    long bytes = 0;
    for (Replicate.Append append : request.appends()) {
      bytes += CopyFetcher.recordBytes(append.batches());
    }
    writers.admission().admit(bytes, done, () -> replicateAdmitted(request, done));
  }

  private void replicateAdmitted(Replicate request, Callback<Replicate.Rejections> done) {
    if (store.isFull()) {
      done.fail(CopyFetcher.DISK_FULL);
      return;
    }
    Map<Integer, Replicate.Rejection> rejections = new LinkedHashMap<>();
    for (int i = 0; i < request.appends().size(); i++) {
      Replicate.Append append = request.appends().get(i);
      boolean fenced =
          store.isFenced(append.segment())
              || context.predatesRecovery(SegmentDescriptor.decode(append.descriptor()));
      if (fenced
          || !copyFetcher.extend(
              append.segment(), append.start(), append.batches(), append.descriptor())) {
        deletionCheck.onWanted(append.segment());
        Mark.FENCED_FOLLOWER_REFUSES_AN_APPEND.reachIf(fenced);
        rejections.put(
            i,
            new Replicate.Rejection(fenced, Math.max(append.start(), store.end(append.segment()))));
      }
    }
    store.afterFlush(() -> done.ok(new Replicate.Rejections(rejections, context.tenure())));
  }

  /**
   * The fence is flushed before the answer, or a restart could let the writer gain a majority
   * beyond the length that was reported. That flush also covers every record in the copy summary.
   *
   * <p>A damaged copy may have lost what it acknowledged, so it gives no length. The seal may not
   * be able to do without it, so it is repaired meanwhile, which needs no agreed end.
   */
  public void fence(Segment segment, Callback<Fence.Fenced> done) {
    DiskId writer = segment.placement().writer();
    if (!store.isFenced(segment.id()) && !writer.equals(context.self())) {
      // The sealer may be unable to reach a writer that we and its readers still can.
      context.peers().tell(writer, new Notice.Fenced(segment.id()));
    }
    fence(segment.id());
    OptionalLong damagedEnd = store.damagedEnd(segment.id());
    if (damagedEnd.isPresent()) {
      Mark.FENCE_FINDS_A_DAMAGED_COPY.reach();

      done.fail(beyondRepair.remove(segment.id()) ? Fence.BEYOND_REPAIR : BEING_REPAIRED);
      backfill.prioritize(
          target(segment, damagedEnd.getAsLong(), segment.placement().replicas()),
          result -> {
            if (result instanceof Result.Failed<Done>(var failure)
                && failure.code() == ErrorCode.MOVED) {
              beyondRepair.add(segment.id());
            }
          });
    } else {
      CopySummary summary = store.summary(segment.id());
      store.afterFlush(
          () ->
              done.ok(
                  new Fence.Fenced(
                      summary, identity.recentBoots(context.tenure()), context.tenure())));
    }
  }

  public void fillCopy(FillCopy request, Callback<Done> done) {
    fence(request.segment().id());
    deletionCheck.onWanted(request.segment().id());
    copyFetcher.fillNow(
        target(request.segment(), request.end(), List.of(request.source())),
        done.delegateFailure(full -> flushThen(done)));
  }

  /**
   * Records beyond the sealed end may have been acknowledged, so only the vnode may delete them.
   * That holds for those of a damaged version too, which the {@link DamageReporter} releases.
   */
  public void completeCopy(CompleteCopy request, Callback<Done> done) {
    beyondRepair.remove(request.id());
    fence(request.id());
    deletionCheck.onWanted(request.id());
    store.trim(request.id(), request.start());
    backfill.fill(
        new CopyFetcher.Target(request.id(), request.start(), request.end(), request.replicas()),
        done.delegateFailure(
            full -> {
              context.noteSealedEnd(request.id(), request.end());
              if (store.damagedEnd(request.id()).isEmpty()) {
                store.markComplete(request.id());
              }
              flushThen(done);
            }));
  }

  public void describe(SegmentDescriptor descriptor, Callback<Done> done) {
    context.describe(descriptor);
    flushThen(done);
  }

  public void storeSettings(StoreSettings request, Callback<Done> done) {
    SegmentDescriptor stored = SegmentDescriptor.decode(store.descriptor(request.id()));
    if (stored != null) {
      context.describe(
          stored.withSettings(request.settings(), request.settingsVersion(), request.term()));
    }
    flushThen(done);
  }

  public void deleteCopy(DeleteCopy request, Callback<Done> done) {
    writers.abandon(request.id());
    store.delete(request.id());
    // This scans every local segment, which a failover's thousands of rolls must not each do.
    if (request.lowestKept() > 0) {
      SegmentId lowestKept = new SegmentId(request.id().topic(), request.lowestKept());
      writers.abandonBelow(lowestKept);
      store.deleteBelow(lowestKept);
    }
    flushThen(done);
  }

  public void measureCopies(MeasureCopies request, Callback<MeasureCopies.Ends> done) {
    var ends = new MeasureCopies.Ends(new LinkedHashMap<>(), new LinkedHashMap<>());
    for (SegmentId segment : request.segments()) {
      fence(segment);
      ends.intact().put(segment, store.end(segment));
      ends.held().put(segment, store.damagedEnd(segment).orElse(store.end(segment)));
    }
    store.afterFlush(() -> done.ok(ends));
  }

  /** A copy that was found damaged has restarted empty, so it is not confirmed. */
  public void confirmCopies(ConfirmCopies request, Callback<ConfirmCopies.Complete> done) {
    List<SegmentId> complete =
        request.ends().entrySet().stream()
            .filter(copy -> store.end(copy.getKey()) >= copy.getValue())
            .map(Map.Entry::getKey)
            .toList();
    store.afterFlush(() -> done.ok(new ConfirmCopies.Complete(complete)));
  }

  public CheckTenure.Checked checkTenure(CheckTenure request) {
    noteNamed(request.admitted());
    FlushWatermark flushed = request.flushed();
    return new CheckTenure.Checked(
        context.progress(), flushed != null && !identity.isBehind(flushed));
  }

  public void readCopy(ReadCopy request, Callback<ReadCopy.Batches> done) {
    repairReadQueue.submit(
        request,
        Callback.of(
            done::ok,
            failure -> {
              if (failure.code() == ErrorCode.MOVED) {
                deletionCheck.onWanted(request.segment());
              }
              done.fail(failure);
            }));
  }

  public void seek(Seek request, Callback<Seek.Found> done) {
    if (store.end(request.segment()) < request.end()) {
      done.refuse(ErrorCode.MOVED, "This broker's copy of the segment is not whole.");
    } else {
      store.seek(
          request.segment(),
          request.timestampMillis(),
          result ->
              done.complete(
                  result.map(position -> new Seek.Found(Math.min(position, request.end())))));
    }
  }

  /** Makes one seek at a time, so that readers of history keep their share of the read threads. */
  public void seekEach(SeekEach request, Callback<SeekEach.Positions> done) {
    seekRest(request, new ArrayList<>(), done);
  }

  private void seekRest(SeekEach request, List<Long> positions, Callback<SeekEach.Positions> done) {
    if (positions.size() == request.timestampsMillis().size()) {
      done.ok(new SeekEach.Positions(positions));
      return;
    }
    long time = request.timestampsMillis().get(positions.size());
    seek(
        new Seek(request.segment(), time, request.end()),
        done.delegateFailure(
            found -> {
              positions.add(found.position());
              seekRest(request, positions, done);
            }));
  }

  private void noteNamed(Tenure named) {
    if (named.isAfter(context.tenure())) {
      onSuperseded.accept(named);
    }
  }

  private void fence(SegmentId segment) {
    writers.abandon(segment);
    store.fence(segment);
    deletionCheck.onFence(segment);
  }

  private static CopyFetcher.Target target(Segment segment, long end, List<DiskId> sources) {
    return new CopyFetcher.Target(segment.id(), segment.start(), end, sources);
  }

  private void flushThen(Callback<Done> done) {
    store.afterFlush(() -> done.ok(Done.DONE));
  }
}
