package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Finish;
import dev.keel.lab.history.Operation.Open;
import dev.keel.lab.history.Operation.Reshape;
import dev.keel.lab.rules.Fate;
import dev.keel.lab.rules.ReadingCheck;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/** A reader gets each key's log from exactly where it began, with no gap and no repeat. */
final class ReaderPromises {
  private final Logs logs;
  private final Trails trails;
  private final Findings findings;
  private final Set<String> finished;
  private final Map<String, List<Reshape>> reshapes;

  ReaderPromises(History history, Logs logs, Trails trails, Findings findings) {
    this.logs = logs;
    this.trails = trails;
    this.findings = findings;
    this.reshapes = history.ok(Reshape.class).collect(Collectors.groupingBy(Reshape::topic));
    this.finished =
        history.ok(Finish.class).map(finish -> finish.call().client()).collect(Collectors.toSet());
  }

  void check() {
    for (Open open : trails.opens()) {
      if (crossesReshape(open)) {
        findings.reach(HardCase.RESUME_ACROSS_RESHAPE);
      }
      Trail trail = trails.of(open.call().client());
      trail.keys().forEach(key -> check(open, logs.of(key), trail.of(key)));
      if (finished.contains(open.call().client())) {
        logs.ofTopic(open.topic()).forEach(log -> checkEnd(open, log, trail.of(log.key())));
      }
    }
  }

  private void check(Open open, Log log, List<Receipt> receipts) {
    if (!log.key().topic().equals(open.topic())) {
      findings.breach(Promise.NO_INVENTION, "%s got %s", open, receipts.getFirst().fate());
    }
    int first = Math.max(0, receipts.getFirst().fate().position());
    if (startOf(open, log.key()).isEmpty()) {
      trails
          .startOf(open)
          .ifPresent(start -> checkStart(open, start, log, receipts.getFirst().fate()));
    }
    new ReadingCheck(log, receipts, findings).checkFrom(startOf(open, log.key()).orElse(first));
  }

  private void checkStart(Open open, StartRequest start, Log log, Sent first) {
    start
        .mismatch(log, first)
        .ifPresent(wrong -> findings.breach(wrong.promise(), "%s %s", open, wrong.evidence()));
    if (first.position() > 0) {
      findings.reach(start.isLatest() ? HardCase.READER_FROM_LATEST : HardCase.READER_FROM_TIME);
    }
  }

  private void checkEnd(Open open, Log log, List<Receipt> receipts) {
    int end = log.acknowledgedBefore(Fate.NEVER);
    OptionalInt reached =
        receipts.isEmpty()
            ? startOf(open, log.key())
            : OptionalInt.of(receipts.stream().mapToInt(Receipt::end).max().orElseThrow());
    boolean isShort =
        reached.isPresent()
            ? reached.getAsInt() < end
            : trails.startOf(open).filter(start -> !start.mayPassAll(log, end)).isPresent();
    if (isShort) {
      findings.breach(Promise.NO_GAPS, "%s ended %s at %s of %d", open, log.key(), reached, end);
    }
  }

  /** Where a reader must begin a key, if anything but its own first record shows that. */
  private OptionalInt startOf(Open reader, Key key) {
    List<Receipt> behind = trails.behind(reader, key);
    if (!behind.isEmpty()) {
      return OptionalInt.of(behind.getLast().end());
    }
    return trails.originOf(reader).beginning() instanceof Beginning.Earliest
        ? OptionalInt.of(0)
        : OptionalInt.empty();
  }

  private boolean crossesReshape(Open open) {
    return open.beginning() instanceof Beginning.Saved(Mark cursor)
        && reshapes.getOrDefault(open.topic(), List.of()).stream()
            .map(Reshape::call)
            .anyMatch(
                reshape -> cursor.issued() < reshape.invoked() && reshape.precedes(open.call()));
  }
}
