package dev.keel.client;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.access.AccessSecret;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * A client's configuration.
 *
 * @param name begins the names of the client's threads
 * @param maxPollInterval how long a group's member may go without a poll before it leaves the
 *     group, so that other members get its keys
 * @param handlerThreads makes the threads on which {@link RecordHandler}s run; if null, they are
 *     daemon threads
 * @param tlsCaPem the CAs that sign the brokers' certificates, in PEM; if null, there is no TLS
 * @param accessToken presented to every broker, or null for a cluster that needs none
 */
public record ClientOptions(
    String name,
    Duration maxPollInterval,
    @Nullable ThreadFactory handlerThreads,
    @Nullable String tlsCaPem,
    ClientOptions.@Nullable Secret accessToken) {
  /** Text that {@link #toString} hides, so that options can be logged. */
  public record Secret(String text) {
    @Override
    public String toString() {
      return "(hidden)";
    }
  }

  private static final Duration SHORTEST_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration LONGEST_POLL_INTERVAL = Duration.ofDays(1);

  /** Threads named {@code keel-client}, and five minutes between polls. */
  public static final ClientOptions DEFAULT =
      new ClientOptions("keel-client", Duration.ofMinutes(5), null, null, null);

  public ClientOptions {
    requireNonNull(name);
    if (maxPollInterval.compareTo(SHORTEST_POLL_INTERVAL) < 0
        || maxPollInterval.compareTo(LONGEST_POLL_INTERVAL) > 0) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "Give a maxPollInterval from a second to a day.");
    }
  }

  public ClientOptions withName(String threadPrefix) {
    return new ClientOptions(threadPrefix, maxPollInterval, handlerThreads, tlsCaPem, accessToken);
  }

  public ClientOptions withMaxPollInterval(Duration interval) {
    return new ClientOptions(name, interval, handlerThreads, tlsCaPem, accessToken);
  }

  /** For virtual threads, pass {@code Thread.ofVirtual().factory()}. */
  public ClientOptions withHandlerThreads(ThreadFactory factory) {
    return new ClientOptions(name, maxPollInterval, requireNonNull(factory), tlsCaPem, accessToken);
  }

  /**
   * Connects only over TLS, and only to a broker whose certificate is signed by a CA in {@code pem}
   * and names the host that was dialled. Pass the text of {@code ca.pem}, not its path.
   *
   * <p>Off, like the brokers' TLS: turn it on when they have it. It keeps traffic private, and took
   * about a quarter more of the clients' CPU on the slice (journal/tls.md,
   * journal/benchmarks-up-to-9e5c7478.md).
   */
  public ClientOptions withTlsCaPem(String pem) {
    return new ClientOptions(
        name, maxPollInterval, handlerThreads, requireNonNull(pem), accessToken);
  }

  /**
   * Takes an access token, as {@code keel token create} printed it. There is none by default, like
   * the brokers' tokens: give one when they ask for it. It gains the token's rights, at a cost that
   * was not measured (journal/access-tokens.md).
   *
   * @throws KeelException with {@code UNAUTHENTICATED} if it does not have the form of a token
   */
  public ClientOptions withAccessToken(String token) {
    return new ClientOptions(
        name,
        maxPollInterval,
        handlerThreads,
        tlsCaPem,
        new Secret(AccessSecret.parse(token).reveal()));
  }
}
