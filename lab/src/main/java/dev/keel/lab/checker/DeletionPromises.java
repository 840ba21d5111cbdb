package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Audit;
import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.InGroup;
import dev.keel.lab.checker.Operation.Join;
import dev.keel.lab.checker.Operation.Open;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** What is made under a deleted name shares no record, cursor or member with its namesake. */
final class DeletionPromises {
  private final History history;
  private final ObservedLogs logs;
  private final ClientTraces traces;
  private final VerdictBuilder findings;
  private final Deletions topics;
  private final Deletions groups;
  private final Map<String, CallRecord> joins = new HashMap<>();

  DeletionPromises(
      History history, ObservedLogs logs, ClientTraces traces, VerdictBuilder findings) {
    this.history = history;
    this.logs = logs;
    this.traces = traces;
    this.findings = findings;
    this.topics = history.topicDeletions();
    this.groups = history.groupDeletions();
    history.ok(Join.class).forEach(join -> joins.put(join.call().client(), join.call()));
  }

  void check() {
    traces.opens().forEach(this::checkReader);
    history.ok(InGroup.class).forEach(this::checkMember);
    history.all(Audit.class).forEach(this::checkAudit);
  }

  /** A cursor names one incarnation, so no reader passes to the next in silence. */
  private void checkReader(Open open) {
    CallRecord origin = traces.originOf(open).call();
    ClientTrace trace = traces.of(open.call().client());
    for (TopicKey key : trace.keys()) {
      for (ReceivedRecord receipt : trace.of(key)) {
        checkNotDeletedBefore(receipt.fate(), open.call());
        if (topics.liesBetween(key.topic(), origin.returned(), receipt.fate().offeredNanos())) {
          findings.breach(
              Promise.DELETION_IS_FINAL,
              "%s got %s, of a topic that was made since",
              open,
              receipt.fate());
        }
      }
      if (topics.incarnationAt(key.topic(), open.call().invoked()) > 0) {
        findings.reach(CoverageCase.READ_OF_RECREATED_TOPIC);
      }
    }
  }

  private void checkMember(InGroup served) {
    CallRecord join = joins.get(served.call().client());
    if (join == null) {
      return;
    }
    if (served.token() != null
        && groups.liesBetween(served.group(), join.returned(), served.call().invoked())) {
      findings.breach(Promise.DELETION_IS_FINAL, "%s outlived the deletion of its group", served);
    }
    if (served instanceof Fetch fetch && !fetch.events().isEmpty()) {
      fetch.events().stream()
          .map(logs::find)
          .filter(Objects::nonNull)
          .forEach(record -> checkNotDeletedBefore(record, join));
      if (groups.incarnationAt(fetch.group(), join.invoked()) > 0) {
        findings.reach(CoverageCase.FETCH_IN_RECREATED_GROUP);
      }
    }
  }

  private void checkAudit(Audit audit) {
    audit.events().stream()
        .map(logs::find)
        .filter(Objects::nonNull)
        .forEach(record -> checkNotDeletedBefore(record, audit.call()));
  }

  private void checkNotDeletedBefore(SentRecord record, CallRecord began) {
    if (topics.liesBetween(record.event().key().topic(), record.knownNanos(), began.invoked())) {
      findings.breach(
          Promise.DELETION_IS_FINAL, "%s led to %s, whose topic had been deleted", began, record);
    }
  }
}
