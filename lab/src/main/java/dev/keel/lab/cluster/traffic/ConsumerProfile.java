package dev.keel.lab.cluster.traffic;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.recording.PollResult;
import dev.keel.lab.checker.recording.RecordedStart;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.List;

/** How a member or reader behaves: its poll sizes, and how often it commits and quits. */
record ConsumerProfile(TrafficContext context, RandomChoices random) {
  static final Duration POLL_WAIT = Duration.ofSeconds(1);

  /** Often small, so that cursors fall inside batches. */
  int pollSize() {
    return !context.calm && random.oneIn(3) ? random.from(1, 5) : 1_000;
  }

  /** Members commit when asked or idle, and otherwise only sometimes. */
  boolean commits(PollResult received, List<AppRecord> unbilled) {
    return received.revoking()
        || (!unbilled.isEmpty()
            && (context.calm || received.events().isEmpty() || random.oneIn(3)));
  }

  /** Whether a member that has fetched ahead commits, or releases, with an older cursor. */
  boolean commitsBehind(PollResult received) {
    return !context.calm && random.oneIn(received.revoking() ? 2 : 10);
  }

  /** A time is that of some record, or just after it, or near the present on either side. */
  RecordedStart anyStart(ClientProcess clientProcess) {
    long now = clientProcess.loop.wallMillis();
    return switch (random.from(1, 6)) {
      case 1 -> RecordedStart.EARLIEST;
      case 2, 3 -> RecordedStart.LATEST;
      case 4 -> RecordedStart.at(now + random.from(-3_000, 1_000));
      default ->
          RecordedStart.at(
              clientProcess.recorder.anyTimestamp(random.random()).orElse(now) + random.from(0, 1));
    };
  }

  /** Now and then a batch takes longer than a session timeout, which must cost nothing. */
  boolean isSlow(PollResult received) {
    return !context.calm && !received.events().isEmpty() && random.oneIn(100);
  }

  Duration slowBatchTime() {
    context.reach(HandlerCase.SLOW_BATCH);
    return random.millis(15_000, 20_000);
  }

  boolean quits() {
    return !context.calm && random.oneIn(context.mix.pollsInAStay());
  }

  static boolean hasFailed(Result<?> result, ErrorCode code) {
    return result instanceof Result.Failed<?>(var failure) && failure.code() == code;
  }
}
