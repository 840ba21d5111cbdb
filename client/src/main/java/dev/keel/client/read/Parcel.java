package dev.keel.client.read;

import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.record.Run;
import dev.keel.protocol.wire.Notice;
import org.jspecify.annotations.Nullable;

/** One delivery, of which the application may take only a part at a time. */
final class Parcel {
  private final Feed feed;
  private final Inflow inflow;
  private final Notice.Deliver delivery;
  private int remaining;
  private int run;
  private @Nullable RecordScanner scanner;
  private long position;

  /** The next in its backlog. */
  @Nullable Parcel behind;

  Parcel(Feed feed, Inflow inflow, Notice.Deliver delivery) {
    this.feed = feed;
    this.inflow = inflow;
    this.delivery = delivery;
    for (Run each : delivery.runs()) {
      remaining += each.count();
    }
  }

  Feed feed() {
    return feed;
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
      scanner = new RecordScanner(delivery.runs().get(run++).records());
    }
    remaining--;
    RecordId id = new RecordId(feed.id(), scanner.keyHash(), position++);
    long timestampMillis = delivery.runs().get(run - 1).timestampMillis();
    return new ReadRecord(
        feed.topic().value(),
        id,
        timestampMillis,
        scanner.key(),
        scanner.value(),
        scanner.headers());
  }

  /** Where the stream's keys stand after what has been taken. */
  Steps reached() {
    return inflow.positionsAt(remaining == 0 ? delivery.next() : position);
  }

  /** Gives back its room, once all of it is taken. */
  void release() {
    inflow.consumed(weight());
    feed.consumed(weight());
  }
}
