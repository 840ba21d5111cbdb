package dev.keel.gateway.api;

import java.time.Duration;

/**
 * The record count and wait of a read or a fetch. Excessive values are clamped rather than refused,
 * since the HTTP client must be ready for fewer records, or none, in any case.
 */
record FetchLimits(int max, Duration maxWait, boolean skipExpired) {
  private static final long DEFAULT_RECORDS = 500;
  private static final long MAX_RECORDS = 10_000;
  private static final long MAX_WAIT_MILLIS = 60_000;

  static FetchLimits in(RequestFields fields) {
    long max = fields.number("max").orElse(DEFAULT_RECORDS);
    if (max == 0) {
      throw fields.bad("max", "must be at least 1");
    }
    return new FetchLimits(
        (int) Math.min(max, MAX_RECORDS),
        Duration.ofMillis(Math.min(fields.number("waitMs").orElse(0L), MAX_WAIT_MILLIS)),
        fields.flag("skipExpired"));
  }
}
