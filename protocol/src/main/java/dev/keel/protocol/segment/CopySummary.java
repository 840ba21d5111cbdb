package dev.keel.protocol.segment;

import java.util.Map;

/**
 * What one copy of a segment holds. Copies are prefixes of one sequence, so two with the same end
 * have the same summary.
 *
 * @param end the position after the last record, or 0 if there is none
 * @param bytes the size of the packed records
 * @param lastTimestampMillis the last batch's timestamp, or 0
 * @param lastSequences the number of each producer's last record
 */
public record CopySummary(
    long end, long bytes, long lastTimestampMillis, Map<ProducerId, Long> lastSequences) {
  public static final CopySummary EMPTY = new CopySummary(0, 0, 0, Map.of());
}
