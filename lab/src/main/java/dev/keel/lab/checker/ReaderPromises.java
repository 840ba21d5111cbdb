package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Finish;
import dev.keel.lab.checker.Operation.Open;
import dev.keel.lab.checker.Operation.Reshape;
import dev.keel.lab.checker.rules.ReadingCheck;
import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/** A reader gets each key's log from exactly where it began, with no gap and no repeat. */
final class ReaderPromises {
  private final ObservedLogs logs;
  private final ClientTraces traces;
  private final VerdictBuilder findings;
  private final Set<String> finished;
  private final Map<String, List<Reshape>> reshapes;

  ReaderPromises(History history, ObservedLogs logs, ClientTraces traces, VerdictBuilder findings) {
    this.logs = logs;
    this.traces = traces;
    this.findings = findings;
    this.reshapes = history.ok(Reshape.class).collect(Collectors.groupingBy(Reshape::topic));
    this.finished =
        history.ok(Finish.class).map(finish -> finish.call().client()).collect(Collectors.toSet());
  }

  void check() {
    for (Open open : traces.opens()) {
      if (crossesReshape(open)) {
        findings.reach(CoverageCase.RESUME_ACROSS_RESHAPE);
      }
      ClientTrace trace = traces.of(open.call().client());
      trace.keys().forEach(key -> check(open, logs.of(key), trace.of(key)));
      if (finished.contains(open.call().client())) {
        logs.ofTopic(open.topic()).forEach(log -> checkEnd(open, log, trace.of(log.key())));
      }
    }
  }

  private void check(Open open, ObservedLog log, List<ReceivedRecord> receipts) {
    if (!log.key().topic().equals(open.topic())) {
      findings.breach(Promise.NO_INVENTION, "%s got %s", open, receipts.getFirst().fate());
    }
    int first = Math.max(0, receipts.getFirst().fate().position());
    if (startOf(open, log.key()).isEmpty()) {
      traces
          .startOf(open)
          .ifPresent(start -> checkStart(open, start, log, receipts.getFirst().fate()));
    }
    new ReadingCheck(log, receipts, findings).checkFrom(startOf(open, log.key()).orElse(first));
  }

  private void checkStart(Open open, StartRequest start, ObservedLog log, SentRecord first) {
    start
        .mismatch(log, first)
        .ifPresent(wrong -> findings.breach(wrong.promise(), "%s %s", open, wrong.evidence()));
    if (first.position() > 0) {
      findings.reach(
          start.isLatest() ? CoverageCase.READER_FROM_LATEST : CoverageCase.READER_FROM_TIME);
    }
  }

  private void checkEnd(Open open, ObservedLog log, List<ReceivedRecord> receipts) {
    int end = log.acknowledgedBefore(RecordOutcome.NEVER);
    OptionalInt reached =
        receipts.isEmpty()
            ? startOf(open, log.key())
            : OptionalInt.of(receipts.stream().mapToInt(ReceivedRecord::end).max().orElseThrow());
    boolean isShort =
        reached.isPresent()
            ? reached.getAsInt() < end
            : traces.startOf(open).filter(start -> !start.mayPassAll(log, end)).isPresent();
    if (isShort) {
      findings.breach(Promise.NO_GAPS, "%s ended %s at %s of %d", open, log.key(), reached, end);
    }
  }

  /** Where a reader must begin a key, if anything but its own first record shows that. */
  private OptionalInt startOf(Open reader, TopicKey key) {
    List<ReceivedRecord> behind = traces.behind(reader, key);
    if (!behind.isEmpty()) {
      return OptionalInt.of(behind.getLast().end());
    }
    return traces.originOf(reader).beginning() instanceof ReadStart.Earliest
        ? OptionalInt.of(0)
        : OptionalInt.empty();
  }

  private boolean crossesReshape(Open open) {
    return open.beginning() instanceof ReadStart.Saved(CursorRef cursor)
        && reshapes.getOrDefault(open.topic(), List.of()).stream()
            .map(Reshape::call)
            .anyMatch(
                reshape -> cursor.issued() < reshape.invoked() && reshape.precedes(open.call()));
  }
}
