package dev.keel.lab.checker;

import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToIntFunction;

/** A record that was sent, perhaps several times, and what became of it. */
final class SentRecord extends RecordOutcome {
  private final ObservedLog log;
  private final AppRecord event;
  private final CallRecord call;
  private OptionalLong timestampMillis = OptionalLong.empty();

  /**
   * @param attempts in the order of their beginning
   */
  SentRecord(
      ObservedLog log,
      AppRecord event,
      List<CallRecord> attempts,
      ToIntFunction<String> producers) {
    super(log, producers.applyAsInt(decisive(attempts).client()), offered(attempts));
    this.log = log;
    this.event = event;
    this.call = decisive(attempts);
    if (call.isOk()) {
      acknowledge(call.returned());
    } else if (call.isRefused()) {
      refuse();
    }
  }

  AppRecord event() {
    return event;
  }

  /** Known only for a record that was delivered. */
  OptionalLong timestampMillis() {
    return timestampMillis;
  }

  /** Whether its timestamp lies before a time, or is missing, or is shown to be from the future. */
  boolean mayPredate(long millis) {
    return timestampMillis.orElse(Long.MIN_VALUE) < millis
        || log.contradictions().showsSentBefore(this, millis);
  }

  void stamp(long millis) {
    timestampMillis = OptionalLong.of(millis);
  }

  /** Whether clients can tell that this record, of the same key, lies before the other. */
  boolean isSurelyBefore(SentRecord other) {
    return knownNanos() < other.offeredNanos()
        || (isAcknowledged()
            && other.isAcknowledged()
            && producer() == other.producer()
            && index() < other.index());
  }

  @Override
  public String toString() {
    return event + " (" + call + ")";
  }

  /** When the first attempt began that may have stored it. */
  static long offered(List<CallRecord> attempts) {
    for (CallRecord attempt : attempts) {
      if (!attempt.isRefused()) {
        return attempt.invoked();
      }
    }
    return attempts.getFirst().invoked();
  }

  /** The first to be acknowledged, or else one that may have stored it. */
  private static CallRecord decisive(List<CallRecord> attempts) {
    CallRecord best = attempts.getFirst();
    for (CallRecord attempt : attempts) {
      if (best.isOk()
          ? attempt.isOk() && attempt.returned() < best.returned()
          : !attempt.isRefused()) {
        best = attempt;
      }
    }
    return best;
  }
}
