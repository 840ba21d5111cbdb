package dev.keel.client;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.topic.NameRules;
import org.jspecify.annotations.Nullable;

/**
 * A subscription's configuration.
 *
 * @param start where the group begins in topics that it has not read before
 * @param concurrency how many handlers may run at once
 * @param deadLetter where a record goes that keeps failing; if null, it is retried for ever
 * @param skipExpired whether to carry on from the oldest records when retention has overtaken the
 *     group, and not end with {@code CURSOR_EXPIRED} or {@code POSSIBLE_GAP}
 */
public record SubscribeOptions(
    Start start,
    int concurrency,
    SubscribeOptions.@Nullable DeadLetter deadLetter,
    boolean skipExpired) {
  private static final int MAX_CONCURRENCY = 10_000;

  /** From the earliest record, with 16 handlers at once, and no record ever passed over. */
  public static final SubscribeOptions DEFAULT =
      new SubscribeOptions(Start.EARLIEST, 16, null, false);

  /**
   * The dead-letter policy.
   *
   * @param topic must exist, and gets the record with its key, value and headers
   * @param attempts how often the handler must have thrown first
   */
  public record DeadLetter(String topic, int attempts) {
    public DeadLetter {
      NameRules.requireTopic(topic);
      if (attempts < 1) {
        throw KeelException.refused(ErrorCode.BAD_REQUEST, "Give a record at least one attempt.");
      }
    }
  }

  public SubscribeOptions {
    requireNonNull(start);
    if (concurrency < 1 || concurrency > MAX_CONCURRENCY) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "Give a concurrency from 1 to " + MAX_CONCURRENCY + ".");
    }
  }

  public SubscribeOptions withStart(Start place) {
    return new SubscribeOptions(place, concurrency, deadLetter, skipExpired);
  }

  public SubscribeOptions withConcurrency(int handlers) {
    return new SubscribeOptions(start, handlers, deadLetter, skipExpired);
  }

  /**
   * Keeps a record that always fails from holding up its key and the member's commits; the gain was
   * not measured. Off, since a database's outage would move every record aside, unbilled. Turn it
   * on where someone reads the dead-letter topic (journal/subscriptions.md).
   */
  public SubscribeOptions withDeadLetter(String topic, int attempts) {
    return new SubscribeOptions(start, concurrency, new DeadLetter(topic, attempts), skipExpired);
  }

  /**
   * Keeps the subscription going past deleted or lost records, which is no gain to measure. Off,
   * since it passes over them without a word. Turn it on where fresh records matter more than all
   * of them (journal/clocks-and-the-floor.md).
   */
  public SubscribeOptions withSkipExpired() {
    return new SubscribeOptions(start, concurrency, deadLetter, true);
  }
}
