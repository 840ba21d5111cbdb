package dev.keel.gateway.json;

import dev.keel.protocol.topic.Revival;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of reviving a topic's offline ranges, as JSON. */
public record RevivalJson(List<RevivalJson.RevivedRange> revived) {
  /** {@code mayBeLost} is a sentence for people. */
  public record RevivedRange(
      String keys, long keptRecords, @Nullable Long lastKeptTimestamp, String mayBeLost) {
    static RevivedRange of(Revival.Kept kept) {
      String keys = kept.keys().toString();
      if (kept.lostRecords() > 0) {
        return new RevivedRange(
            keys,
            kept.records(),
            null,
            "Records lost: %d, stamped up to %s. Readers are told when they get there."
                .formatted(kept.lostRecords(), Instant.ofEpochMilli(kept.lastTimestampMillis())));
      }
      if (kept.records() == 0) {
        return new RevivedRange(keys, 0, null, "Any records of its last segment are lost.");
      }
      return new RevivedRange(
          keys,
          kept.records(),
          kept.lastTimestampMillis(),
          "Records stamped at or after "
              + Instant.ofEpochMilli(kept.lastTimestampMillis())
              + " may be lost.");
    }
  }

  public static RevivalJson of(Revival revival) {
    return new RevivalJson(revival.ranges().stream().map(RevivedRange::of).toList());
  }
}
