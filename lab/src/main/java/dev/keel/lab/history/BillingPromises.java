package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Commit;
import dev.keel.lab.history.Operation.Healed;
import dev.keel.lab.history.Operation.Open;
import dev.keel.lab.rules.Fate;
import dev.keel.lab.rules.ReadingCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Every group that bills on commit bills each record once. Each key has its own {@link Ledger}. */
record BillingPromises(
    History history, Logs logs, Trails trails, GroupStarts starts, Findings findings) {
  void check() {
    history.all(Commit.class).forEach(this::count);
    trails.answers().check(findings);
    Set<Trails.Group> drained =
        history
            .all(Healed.class)
            .flatMap(
                healed ->
                    healed.groups().stream()
                        .map(name -> trails.groupAt(name, healed.call().invoked())))
            .collect(Collectors.toSet());
    Map<Trails.Group, List<Open>> queries = new HashMap<>();
    for (Open open : trails.opens()) {
      if (open.beginning() instanceof Beginning.Committed at) {
        queries
            .computeIfAbsent(
                trails.groupAt(at.group(), at.query().invoked()), group -> new ArrayList<>())
            .add(open);
      }
    }
    for (Trails.Group group : trails.groups()) {
      check(group, queries.getOrDefault(group, List.of()), drained.contains(group));
    }
  }

  private void check(Trails.Group group, List<Open> queries, boolean drained) {
    Map<Key, Ledger> ledgers = new HashMap<>();
    Map<Key, List<Receipt>> received = trails.receiptsOf(group);
    Map<Key, Integer> began = starts.check(group, received, findings);
    received.forEach(
        (key, receipts) -> {
          int start = began.getOrDefault(key, 0);
          new ReadingCheck(logs.of(key), receipts, findings).checkFrom(start);
          ledgers.put(key, new Ledger(group.name(), key, start, receipts, findings));
        });
    Function<Key, Ledger> ledgerOf =
        key ->
            ledgers.computeIfAbsent(
                key, k -> new Ledger(group.name(), key, 0, List.of(), findings));
    for (Open query : queries) {
      Trail trail = trails.of(query.call().client());
      for (Key key : trail.keys()) {
        int position = Math.max(0, trail.of(key).getFirst().fate().position());
        ledgerOf.apply(key).addQuery((Beginning.Committed) query.beginning(), position);
      }
    }
    if (drained) {
      trails.topicsOf(group).stream()
          .flatMap(topic -> logs.ofTopic(topic).stream())
          .forEach(
              log -> ledgerOf.apply(log.key()).checkBilledUpTo(log.acknowledgedBefore(Fate.NEVER)));
    }
    ledgers.values().forEach(Ledger::check);
  }

  private void count(Commit commit) {
    if (commit.call().isUnknown()) {
      findings.reach(HardCase.UNKNOWN_COMMIT);
    }
    if (!commit.cursor().client().equals(commit.call().client())) {
      findings.reach(HardCase.BORROWED_CURSOR);
    } else if (commit.call().isOk()
        && trails
            .skipsOf(commit.call().client())
            .hasPageBetween(commit.cursor().issued(), commit.call().invoked())) {
      findings.reach(HardCase.COMMIT_BEHIND_FETCH);
    }
  }
}
