package dev.keel.broker.topic.retention;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads a sealed segment backward, to find the fewest last batches that have so many bytes. */
final class TrimSearch {
  /** The whole segment, if no fewer batches will do. */
  record Rest(long start, long bytes) {}

  private static final int READ_BYTES = 512 << 10;

  private final TopicContext context;
  private final SealedSegment sealed;
  private final long keptBytes;
  private final Callback<Rest> done;

  /** The sizes of the batches that have been read before {@link #start}, by position. */
  private final NavigableMap<Long, Integer> sizes = new TreeMap<>();

  private long stepRecords;
  private long start;
  private long bytes;

  TrimSearch(TopicContext context, SealedSegment sealed, long keptBytes, Callback<Rest> done) {
    this.context = context;
    this.sealed = sealed;
    this.keptBytes = keptBytes;
    this.done = done;
    this.start = sealed.end();
    this.stepRecords =
        Math.ceilDiv(
            Math.min(READ_BYTES, keptBytes) * (sealed.end() - sealed.segment().start()),
            sealed.bytes());
  }

  void stepBack() {
    while (bytes < keptBytes && !sizes.isEmpty()) {
      start = sizes.lastKey();
      bytes += sizes.pollLastEntry().getValue();
    }
    if (bytes >= keptBytes || start <= sealed.segment().start()) {
      done.ok(new Rest(start, bytes));
    } else {
      readFrom(Math.max(sealed.segment().start(), start - stepRecords));
    }
  }

  private void readFrom(long position) {
    if (position >= start) {
      stepBack();
      return;
    }
    var request = new ReadCopy(sealed.id(), position, start, READ_BYTES, false);
    Gather.<DiskId, ReadCopy.Batches>first(
        sealed.replicas().stream()
            .sorted(Comparator.comparing(disk -> !context.isUsable(disk)))
            .toList(),
        (replica, answered) -> context.replicas().call(replica, request, answered),
        Callback.of(
            read -> {
              read.batches()
                  .forEach(batch -> sizes.put(batch.position(), batch.records().length()));
              readFrom(read.batches().getLast().end());
            },
            this::onUnreadable));
  }

  /** The step may have reached into records that are gone, and that need not be kept. */
  private void onUnreadable(Failure failure) {
    if (failure.code() == ErrorCode.MOVED && stepRecords > 1) {
      stepRecords /= 2;
      sizes.clear();
      stepBack();
    } else {
      done.fail(failure);
    }
  }
}
