package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Finish;
import dev.keel.lab.history.Operation.Open;
import dev.keel.lab.history.Operation.Reshape;
import dev.keel.lab.history.Trail.Receipt;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/** A reader gets each key's log from exactly where it began, with no gap and no repeat. */
final class ReaderPromises {
  private final History history;
  private final Findings findings;
  private final Map<String, Open> opens = new LinkedHashMap<>();
  private final Set<String> finished = new HashSet<>();
  private final List<Reshape> reshapes;

  ReaderPromises(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    this.reshapes = history.ok(Reshape.class).toList();
    history.ok(Open.class).forEach(open -> opens.put(open.call().client(), open));
    history.ok(Finish.class).forEach(finish -> finished.add(finish.call().client()));
  }

  void check() {
    for (Open open : opens.values()) {
      if (crossesReshape(open)) {
        findings.reach(HardCase.RESUME_ACROSS_RESHAPE);
      }
      history.keys().stream()
          .filter(key -> key.topic().equals(open.topic()))
          .forEach(key -> check(open, key));
    }
  }

  private void check(Open open, Key key) {
    List<Receipt> receipts = history.trailOf(open.call().client()).of(key);
    if (open.beginning() instanceof Beginning.Latest && !receipts.isEmpty()) {
      checkLatest(open, key, receipts.getFirst().position());
    }
    OptionalInt due = startOf(open, key);
    for (Receipt receipt : receipts) {
      int expected = due.orElse(receipt.position());
      if (receipt.position() != expected) {
        findings.breach(
            receipt.position() > expected ? Promise.NO_GAPS : Promise.NO_REPLAY,
            "%s got %s at %d where %d was due, after %s"
                .formatted(receipt.page().call(), key, receipt.position(), expected, open));
      }
      due = OptionalInt.of(receipt.position() + 1);
    }
    int end = history.positionAfter(key, Call::isOk);
    if (finished.contains(open.call().client()) && due.orElse(end) < end) {
      findings.breach(Promise.NO_GAPS, "%s ended %s at %s of %d".formatted(open, key, due, end));
    }
  }

  private void checkLatest(Open open, Key key, int start) {
    if (start < history.positionAfter(key, produce -> produce.precedes(open.call()))) {
      findings.breach(
          Promise.NO_WRONG_ANSWERS,
          "%s began %s at %d, behind an acknowledged record".formatted(open, key, start));
    }
    if (history.logOf(key).subList(0, start).stream()
        .flatMap(event -> history.produceOf(event).stream())
        .anyMatch(open.call()::precedes)) {
      findings.breach(
          Promise.NO_GAPS,
          "%s began %s at %d, beyond a record that was sent later".formatted(open, key, start));
    }
  }

  /** Where a reader must begin a key, if anything but its own first record shows that. */
  private OptionalInt startOf(Open open, Key key) {
    return switch (open.beginning()) {
      case Beginning.Earliest() -> OptionalInt.of(0);
      case Beginning.Saved(Mark cursor) -> positionOf(cursor, key);
      case Beginning.Latest() -> OptionalInt.empty();
      case Beginning.Committed committed -> OptionalInt.empty();
    };
  }

  private OptionalInt positionOf(Mark cursor, Key key) {
    OptionalInt reached = history.trailOf(cursor.client()).positionAfter(cursor.received(), key);
    Open open = opens.get(cursor.client());
    return reached.isPresent() || open == null ? reached : startOf(open, key);
  }

  private boolean crossesReshape(Open open) {
    return open.beginning() instanceof Beginning.Saved(Mark cursor)
        && reshapes.stream()
            .anyMatch(
                reshape ->
                    reshape.topic().equals(open.topic())
                        && cursor.issued() < reshape.call().invoked()
                        && reshape.call().precedes(open.call()));
  }
}
