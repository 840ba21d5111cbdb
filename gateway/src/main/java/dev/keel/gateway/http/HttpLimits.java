package dev.keel.gateway.http;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.runtime.HeapShare;
import dev.keel.runtime.real.ConnectionLimiter;
import java.time.Duration;

/**
 * The server's limits on connections, memory and time.
 *
 * @param bodyBytes the size of one request's body
 * @param bytesInFlight the size of all large bodies and answers together
 * @param grace how long an answer may take, beyond the wait that its request asked for
 * @param transfer how long a request may take to arrive, or an answer to be read
 * @param idle how long a connection may stay open with no request
 */
public record HttpLimits(
    int connections,
    int bodyBytes,
    long bytesInFlight,
    Duration grace,
    Duration transfer,
    Duration idle) {
  /** JSON spells a control character in this many bytes. */
  private static final int WORST_ESCAPE_BYTES = 6;

  /**
   * The grace lets the Java client time out first, with its more exact error, and stays under 10 s.
   */
  public static final HttpLimits DEFAULT =
      new HttpLimits(
          ConnectionLimiter.percentOfFileLimit(10, 10_000),
          WORST_ESCAPE_BYTES * ClusterMap.HIGHEST_MAX_RECORD_BYTES + (2 << 20),
          HeapShare.of(128 << 20),
          Duration.ofMillis(9500),
          Duration.ofSeconds(30),
          Duration.ofMinutes(5));
}
