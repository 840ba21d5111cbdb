package dev.keel.broker.topic.leader;

import dev.keel.broker.topic.producers.NamedProducer;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.RecentBatches;
import dev.keel.protocol.topic.TopicName;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Notices a Kafka producer that is refused in epoch after epoch, since its application sends
 * records that equal a noted one, timestamp and all. Each refusal that a producer hears ends one of
 * the batches that it could repeat. A new leader counts afresh.
 */
final class LastingRepeats {
  /**
   * Five for each of three listeners, and room for refusals that are lost while yet another record
   * times out.
   */
  private static final int MAX_EPOCHS = 30;

  /** Without the notes every batch is refused, so this has no such room. */
  private static final int MAX_EPOCHS_WITHOUT_NOTES = 5;

  private static final int MAX_PRODUCERS = 10_000;

  private record Producer(TopicName topic, ProducerId name) {}

  /** The epochs that have begun since a batch was last noted. {@code floor} is the last one's. */
  private record Streak(long lastNoted, long floor, int epochs) {}

  private final SequencedMap<Producer, Streak> streaks = new LinkedHashMap<>();

  /** The producer has begun an epoch. Whether its recent batches are now too old to be repeated. */
  boolean haveLasted(TopicName topic, NamedProducer named) {
    var producer = new Producer(topic, named.name());
    RecentBatches recent = named.recentBatches();
    long lastNoted = recent.batches().isEmpty() ? 0 : recent.batches().getFirst().last();
    Streak earlier = streaks.remove(producer);
    int epochs =
        earlier == null || earlier.lastNoted() != lastNoted
            ? 1
            : earlier.epochs() + (earlier.floor() == named.floor() ? 0 : 1);
    if (streaks.size() == MAX_PRODUCERS) {
      streaks.pollFirstEntry();
    }
    streaks.put(producer, new Streak(lastNoted, named.floor(), epochs));
    return epochs > (recent.incomplete() ? MAX_EPOCHS_WITHOUT_NOTES : MAX_EPOCHS);
  }
}
