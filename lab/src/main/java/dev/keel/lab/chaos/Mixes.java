package dev.keel.lab.chaos;

import dev.keel.lab.traffic.Cargo;
import dev.keel.lab.traffic.Mix;
import dev.keel.protocol.topic.TopicSettings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The traffic of a round: about a thousand records a second, and half a megabyte. */
final class Mixes {
  private static final Cargo CARGO = new Cargo(48, 1_000_000, 500);
  private static final Duration BURST_GAP = Duration.ofMillis(20);
  private static final Duration CHORE_GAP = Duration.ofMillis(400);
  private static final int POLLS_IN_A_STAY = 600;

  private Mixes() {}

  /** The names of its topics and groups all end in {@code tag}. */
  static Mix named(String tag) {
    SequencedMap<String, TopicSettings> topics = new LinkedHashMap<>();
    topics.put("arrivals-" + tag, TopicSettings.DEFAULT.withSegments(256 << 10, 5_000));
    topics.put("berths-" + tag, TopicSettings.DEFAULT.withMinRanges(4));
    topics.put("tides-" + tag, TopicSettings.DEFAULT);
    return new Mix(
        topics,
        CARGO,
        List.of("billing-" + tag, "customs-" + tag),
        BURST_GAP,
        CHORE_GAP,
        POLLS_IN_A_STAY,
        false);
  }
}
