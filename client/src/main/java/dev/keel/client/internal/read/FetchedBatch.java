package dev.keel.client.internal.read;

import dev.keel.client.ReadRecord;
import dev.keel.client.RecordId;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.RecordRun;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.wire.Notice;
import org.jspecify.annotations.Nullable;

/** One batch of records from a stream, which the application may poll in parts. */
final class FetchedBatch {
  private final TopicFetcher fetcher;
  private final RecordStream recordStream;
  private final Notice.Deliver delivery;
  private int remaining;
  private int run;
  private @Nullable RecordScanner scanner;
  private long position;

  /** The next batch in the {@link FetchBuffer}. */
  @Nullable FetchedBatch next;

  FetchedBatch(TopicFetcher fetcher, RecordStream recordStream, Notice.Deliver delivery) {
    this.fetcher = fetcher;
    this.recordStream = recordStream;
    this.delivery = delivery;
    for (RecordRun each : delivery.runs()) {
      remaining += each.count();
    }
  }

  TopicFetcher fetcher() {
    return fetcher;
  }

  int remaining() {
    return remaining;
  }

  int weight() {
    return delivery.weight();
  }

  ReadRecord take() {
    while (scanner == null || !scanner.next()) {
      position = delivery.runs().get(run).position();
      scanner = new RecordScanner(delivery.runs().get(run++).packedRecords());
    }
    remaining--;
    RecordId id = new RecordId(fetcher.id().value(), scanner.keyHash(), position++);
    long timestampMillis = delivery.runs().get(run - 1).timestampMillis();
    return new ReadRecord(
        fetcher.topic().value(),
        id,
        timestampMillis,
        scanner.key(),
        scanner.value(),
        scanner.headerList(),
        scanner.tombstone(),
        scanner.eventTime());
  }

  /** Where the stream's keys stand after what has been taken. */
  StepFunction reached() {
    return recordStream.positionsAt(remaining == 0 ? delivery.next() : position);
  }

  /** Returns the batch's bytes to the flow-control window, once it is fully polled. */
  void release() {
    recordStream.consumed(weight());
    fetcher.consumed(weight());
  }
}
