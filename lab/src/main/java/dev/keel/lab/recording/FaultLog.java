package dev.keel.lab.recording;

import dev.keel.lab.history.Call;
import dev.keel.lab.history.Harm;
import dev.keel.lab.history.Operation;
import dev.keel.lab.history.Operation.Fault;
import dev.keel.lab.history.Operation.Healed;
import dev.keel.lab.history.Operation.Partition;
import dev.keel.lab.history.Operation.Serving;
import java.util.List;
import java.util.function.Function;

/** The tester's own account of what it did. Brokers and hosts have any names that it chooses. */
public final class FaultLog {
  /** A fault that is in force. */
  public interface Entry {
    void end();
  }

  private static final String TESTER = "tester";

  private final Tape tape;

  FaultLog(Tape tape) {
    this.tape = tape;
  }

  /** Says that the cluster serves. Deadlines apply from now on, so every fault must be logged. */
  public void serving(List<String> brokers) {
    tape.add(new Serving(moment(), List.copyOf(brokers)));
  }

  /** Call it before doing the harm, and end it when the harm is undone. */
  public Entry begin(Harm harm, List<String> victims) {
    List<String> copy = List.copyOf(victims);
    return begin(call -> new Fault(call, harm, copy));
  }

  /**
   * Call it once nothing passes between the sides, and end it before anything can again. It belongs
   * inside a {@link Harm#CUT_OFF} of all but the largest side.
   *
   * @param sides every broker, and each host that can reach only one side
   */
  public Entry partition(List<List<String>> sides) {
    List<List<String>> copy = sides.stream().map(List::copyOf).toList();
    return begin(call -> new Partition(call, copy));
  }

  /** Says that all faults are over, and that these groups have members who read on to the end. */
  public void healed(List<String> groups) {
    tape.add(new Healed(moment(), List.copyOf(groups)));
  }

  private Entry begin(Function<Call, Operation> entry) {
    Tape.Unfinished span = (from, to) -> List.of(entry.apply(new Call(TESTER, from, to, null)));
    long began = tape.begin(span);
    return () -> tape.end(began, span.between(began, tape.now()));
  }

  private Call moment() {
    long now = tape.now();
    return new Call(TESTER, now, now, null);
  }
}
