package dev.keel.lab.history;

import static dev.keel.protocol.Invariant.check;

import dev.keel.lab.history.Operation.Ask;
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
    return check(Deadlines.KEEL);
  }

  public Verdict check(Deadlines deadlines) {
    Findings findings = new Findings();
    Logs logs = new Logs(this, findings);
    Trails trails = new Trails(this, logs);
    GroupStarts starts = new GroupStarts(this, logs, trails);
    Sightings sightings = new Sightings(this);
    Weather weather = new Weather(this, deadlines);
    Retention retention = new Retention(this, logs, weather);
    retention.excuseWhatIsGone();
    new RecordPromises(this, logs, weather, findings).check();
    new ReaderPromises(this, logs, trails, findings).check();
    new BillingPromises(this, logs, trails, starts, findings).check();
    new RetentionPromises(logs, trails, starts, retention, topicDeletions, findings).check();
    new DeletionPromises(this, logs, trails, findings).check();
    new CoordinatorPromises(this, findings).check();
    new FencingPromises(this, logs, sightings, weather, findings).check();
    new AnswerPromises(this, trails, retention, sightings, findings).check();
    new MemberPromises(this, sightings, weather, findings).check();
    new MinorityPromises(this, weather, findings).check();
    new ProgressPromises(this, logs, weather, findings).check();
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
