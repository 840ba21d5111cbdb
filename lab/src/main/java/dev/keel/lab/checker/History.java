package dev.keel.lab.checker;

import static dev.keel.protocol.Invariant.check;

import dev.keel.lab.checker.Operation.Ask;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The operations of one finished run. */
public final class History {
  private final List<Operation> operations;
  private final Map<Class<?>, List<Operation>> byKind = new ConcurrentHashMap<>();
  private final Deletions topicDeletions;
  private final Deletions groupDeletions;

  public History(List<Operation> operations) {
    this.operations = List.copyOf(operations);
    this.topicDeletions = Deletions.ofTopics(this);
    this.groupDeletions = Deletions.ofGroups(this);
  }

  public List<Operation> operations() {
    return operations;
  }

  /** Checks every promise that a history can show, with Keel's own deadlines. */
  public Verdict check() {
    return check(LivenessDeadlines.KEEL);
  }

  public Verdict check(LivenessDeadlines deadlines) {
    VerdictBuilder findings = new VerdictBuilder();
    FaultTimeline faultTimeline = new FaultTimeline(this, deadlines);
    ObservedLogs logs = new ObservedLogs(this, faultTimeline, findings);
    ClientTraces traces = new ClientTraces(this, logs);
    GroupStarts starts = new GroupStarts(this, logs, traces);
    ObservedTokens observedTokens = new ObservedTokens(this);
    RetentionModel retention = new RetentionModel(this, logs, faultTimeline);
    retention.excuseWhatIsGone();
    new RecordPromises(this, logs, faultTimeline, findings).check();
    new ReaderPromises(this, logs, traces, findings).check();
    new BillingPromises(this, logs, traces, starts, findings).check();
    new RetentionPromises(logs, traces, starts, retention, topicDeletions, findings).check();
    new DeletionPromises(this, logs, traces, findings).check();
    new CoordinatorPromises(this, findings).check();
    new FencingPromises(this, logs, observedTokens, faultTimeline, findings).check();
    new AnswerPromises(this, traces, retention, observedTokens, findings).check();
    new MemberPromises(this, traces, observedTokens, faultTimeline, findings).check();
    new MinorityPromises(this, faultTimeline, findings).check();
    new ProgressPromises(this, logs, faultTimeline, findings).check();
    return findings.verdict();
  }

  public <T extends Operation> Stream<T> all(Class<T> kind) {
    return byKind
        .computeIfAbsent(kind, unused -> operations.stream().filter(kind::isInstance).toList())
        .stream()
        .map(kind::cast);
  }

  <T extends Operation> Stream<T> ok(Class<T> kind) {
    return all(kind).filter(operation -> operation.call().isOk());
  }

  /** Those that took effect, or may have. */
  <T extends Operation> Stream<T> tried(Class<T> kind) {
    return all(kind).filter(operation -> !operation.call().isRefused());
  }

  Deletions topicDeletions() {
    return topicDeletions;
  }

  Deletions groupDeletions() {
    return groupDeletions;
  }

  Stream<Ask> answered() {
    return all(Ask.class).filter(ask -> ask.answer() != null);
  }
}
