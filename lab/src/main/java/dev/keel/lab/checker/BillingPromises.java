package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Commit;
import dev.keel.lab.checker.Operation.Healed;
import dev.keel.lab.checker.Operation.Open;
import dev.keel.lab.checker.rules.ReadingCheck;
import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Every group that bills on commit bills each record once. Each key has its own {@link
 * CommittedCursorModel}.
 */
record BillingPromises(
    History history,
    ObservedLogs logs,
    ClientTraces traces,
    GroupStarts starts,
    VerdictBuilder findings) {
  void check() {
    history.all(Commit.class).forEach(this::count);
    traces.answers().check(findings);
    Set<ClientTraces.Group> drained =
        history
            .all(Healed.class)
            .flatMap(
                healed ->
                    healed.groups().stream()
                        .map(name -> traces.groupAt(name, healed.call().invoked())))
            .collect(Collectors.toSet());
    Map<ClientTraces.Group, List<Open>> queries = new HashMap<>();
    for (Open open : traces.opens()) {
      if (open.beginning() instanceof ReadStart.Committed at) {
        queries
            .computeIfAbsent(
                traces.groupAt(at.group(), at.query().invoked()), group -> new ArrayList<>())
            .add(open);
      }
    }
    for (ClientTraces.Group group : traces.groups()) {
      check(group, queries.getOrDefault(group, List.of()), drained.contains(group));
    }
  }

  private void check(ClientTraces.Group group, List<Open> queries, boolean drained) {
    Map<TopicKey, CommittedCursorModel> committedCursorModels = new HashMap<>();
    Map<TopicKey, List<ReceivedRecord>> received = traces.receiptsOf(group);
    Map<TopicKey, Integer> began = starts.check(group, received, findings);
    received.forEach(
        (key, receipts) -> {
          int start = began.getOrDefault(key, 0);
          new ReadingCheck(logs.of(key), receipts, findings).checkFrom(start);
          committedCursorModels.put(
              key, new CommittedCursorModel(group.name(), key, start, receipts, findings));
        });
    Function<TopicKey, CommittedCursorModel> modelOf =
        key ->
            committedCursorModels.computeIfAbsent(
                key, k -> new CommittedCursorModel(group.name(), key, 0, List.of(), findings));
    for (Open query : queries) {
      ClientTrace trace = traces.of(query.call().client());
      for (TopicKey key : trace.keys()) {
        int position = Math.max(0, trace.of(key).getFirst().fate().position());
        modelOf.apply(key).addQuery((ReadStart.Committed) query.beginning(), position);
      }
    }
    if (drained) {
      traces.topicsOf(group).stream()
          .flatMap(topic -> logs.ofTopic(topic).stream())
          .forEach(
              log ->
                  modelOf
                      .apply(log.key())
                      .checkBilledUpTo(log.acknowledgedBefore(RecordOutcome.NEVER)));
    }
    committedCursorModels.values().forEach(CommittedCursorModel::check);
  }

  private void count(Commit commit) {
    if (commit.call().isUnknown()) {
      findings.reach(CoverageCase.UNKNOWN_COMMIT);
    }
    if (!commit.cursor().client().equals(commit.call().client())) {
      findings.reach(CoverageCase.BORROWED_CURSOR);
    } else if (commit.call().isOk()
        && traces
            .skipsOf(commit.call().client())
            .hasPageBetween(commit.cursor().issued(), commit.call().invoked())) {
      findings.reach(CoverageCase.COMMIT_BEHIND_FETCH);
    }
  }
}
