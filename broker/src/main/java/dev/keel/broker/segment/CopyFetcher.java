package dev.keel.broker.segment;

import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.storage.SegmentStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Extends this broker's copies, with batches that it is sent or that it fetches. Each chunk comes
 * from any replica that has it, including the intact parts of a damaged local copy, so replicas
 * that are damaged in different places repair each other.
 */
final class CopyFetcher {
  /** The positions that a copy should hold, and the replicas to fetch them from. */
  record Target(SegmentId segment, long start, long end, List<DiskId> replicas) {}

  static final Failure DISK_FULL =
      Failure.refused(
          ErrorCode.DISK_FULL,
          "The brokers' disks are nearly full: delete a topic, set a shorter retention, or add room.");

  private static final int CHUNK_BYTES = 512 << 10;

  private final DataContext context;
  private final SegmentStore store;
  private final AppendAdmission admission;

  CopyFetcher(DataContext context, AppendAdmission admission) {
    this.admission = admission;
    this.context = context;
    this.store = context.store();
  }

  /** Appends those of the batches that the copy lacks. False if they begin beyond its end. */
  boolean extend(SegmentId segment, long start, List<Batch> batches, Bytes descriptor) {
    Optional.ofNullable(SegmentDescriptor.decode(descriptor)).ifPresent(context::describe);
    long end = Math.max(start, store.end(segment));
    for (Batch batch : batches) {
      if (batch.position() == end) {
        store.append(segment, batch);
        end = batch.end();
      } else if (batch.end() > end) {
        return false;
      }
    }
    return true;
  }

  boolean isComplete(Target target) {
    return localEnd(target) >= target.end();
  }

  /** Fetches all that the copy lacks as fast as it can, for a seal that is waiting. */
  void fillNow(Target target, Callback<Done> done) {
    if (isComplete(target)) {
      done.ok(Done.DONE);
    } else {
      fetchChunk(
          target,
          true,
          done.delegateFailure(chunk -> context.loop().execute(() -> fillNow(target, done))));
    }
  }

  /** Fetches and appends the copy's next missing chunk, and returns that chunk. */
  void fetchChunk(Target target, boolean urgent, Callback<List<Batch>> done) {
    if (!hasRoom(0, urgent)) {
      done.fail(DISK_FULL);
      return;
    }
    long from = localEnd(target);
    ReadCopy request = new ReadCopy(target.segment(), from, target.end(), CHUNK_BYTES, urgent);
    Gather.<DiskId, ReadCopy.Batches>first(
        sourcesFor(target),
        (source, fetched) -> fetch(source, request, fetched),
        done.delegateFailure(
            chunk ->
                admission.admit(
                    recordBytes(chunk.batches()),
                    done,
                    () -> addChunk(target, from, chunk, urgent, done))));
  }

  static long recordBytes(List<Batch> batches) {
    long bytes = 0;
    for (Batch batch : batches) {
      bytes += batch.records().length();
    }
    return bytes;
  }

  /** A full disk spends some headroom on a seal, since without seals no topic could be deleted. */
  private boolean hasRoom(long recordBytes, boolean urgent) {
    return !store.isFull() || (urgent && store.hasHeadroomFor(recordBytes));
  }

  private void addChunk(
      Target target,
      long from,
      ReadCopy.Batches chunk,
      boolean urgent,
      Callback<List<Batch>> done) {
    // Only now is its size known, and other chunks may have taken the room meanwhile.
    if (!hasRoom(recordBytes(chunk.batches()), urgent)) {
      done.fail(DISK_FULL);
      return;
    }
    // An earlier fill may have begun the copy below a start that retention has raised since.
    store.trim(target.segment(), target.start());
    extend(target.segment(), target.start(), chunk.batches(), chunk.descriptor());
    if (localEnd(target) > from) {
      done.ok(chunk.batches());
    } else {
      done.refuse(ErrorCode.MOVED, "The copy has been deleted or damaged meanwhile.");
    }
  }

  /** This broker first, which has data only after damage; then the others in random order. */
  private List<DiskId> sourcesFor(Target target) {
    List<DiskId> sources = new ArrayList<>(target.replicas());
    sources.remove(context.self());
    Collections.shuffle(sources, context.loop().random());
    sources.sort(Comparator.comparing(context.peers()::isDown));
    sources.addFirst(context.self());
    return sources;
  }

  private void fetch(DiskId source, ReadCopy request, Callback<ReadCopy.Batches> done) {
    if (source.equals(context.self())) {
      store.read(
          request.segment(),
          request.from(),
          request.until(),
          request.maxBytes(),
          read -> done.complete(read.map(batches -> new ReadCopy.Batches(batches, Bytes.EMPTY))));
    } else if (request.urgent()) {
      context.peersByAnyPath().call(source, request, done);
    } else {
      context.peers().call(source, request, done);
    }
  }

  private long localEnd(Target target) {
    return Math.max(target.start(), store.end(target.segment()));
  }
}
