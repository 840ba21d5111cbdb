package dev.keel.lab.checker.recording;

import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.Operation.Fault;
import dev.keel.lab.checker.Operation.Healed;
import dev.keel.lab.checker.Operation.Partition;
import dev.keel.lab.checker.Operation.Serving;
import dev.keel.lab.checker.Operation.Unadmitted;
import java.util.List;
import java.util.function.Function;

/**
 * Records in the history when each injected fault begins and ends. Brokers and hosts have any names
 * that it chooses.
 */
public final class FaultLog {
  /** A fault that is in force. */
  public interface Entry {
    void end();
  }

  private static final String TESTER = "tester";

  private final OperationLog operationLog;

  FaultLog(OperationLog operationLog) {
    this.operationLog = operationLog;
  }

  /** Says that the cluster serves. Deadlines apply from now on, so every fault must be logged. */
  public void serving(List<String> brokers) {
    operationLog.add(new Serving(moment(), List.copyOf(brokers)));
  }

  /** Call it before doing the harm, and end it when the harm is undone. */
  public Entry begin(FaultEffect harm, List<String> victims) {
    List<String> copy = List.copyOf(victims);
    return begin(call -> new Fault(call, harm, copy));
  }

  /**
   * Call it once nothing passes between the sides, and end it before anything can again. It belongs
   * inside a {@link FaultEffect#CUT_OFF} of all but the largest side.
   *
   * @param sides every broker, and each host that can reach only one side
   */
  public Entry partition(List<List<String>> sides) {
    List<List<String>> copy = sides.stream().map(List::copyOf).toList();
    return begin(call -> new Partition(call, copy));
  }

  /** Call it when a broker has started with no continuity proof, and end it once it is admitted. */
  public Entry unadmitted(String broker) {
    return begin(call -> new Unadmitted(call, broker));
  }

  /** Says that all faults are over, and that these groups have members who read on to the end. */
  public void healed(List<String> groups) {
    operationLog.add(new Healed(moment(), List.copyOf(groups)));
  }

  private Entry begin(Function<CallRecord, Operation> entry) {
    OperationLog.Unfinished span =
        (from, to) -> List.of(entry.apply(new CallRecord(TESTER, from, to, null)));
    long began = operationLog.begin(span);
    return () -> operationLog.end(began, span.between(began, operationLog.now()));
  }

  private CallRecord moment() {
    long now = operationLog.now();
    return new CallRecord(TESTER, now, now, null);
  }
}
