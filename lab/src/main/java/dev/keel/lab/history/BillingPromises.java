package dev.keel.lab.history;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.history.Operation.Commit;
import dev.keel.lab.history.Operation.Fetch;
import dev.keel.lab.history.Operation.Healed;
import dev.keel.lab.history.Operation.InGroup;
import dev.keel.lab.history.Operation.Open;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Every group that bills on commit bills each record once. Each key has its own {@link Ledger}. */
record BillingPromises(History history, Findings findings) {
  void check() {
    history.all(Commit.class).forEach(this::count);
    history.all(InGroup.class).map(InGroup::group).distinct().forEach(this::check);
  }

  private void check(String group) {
    List<Trail> members =
        history
            .ok(Fetch.class)
            .filter(fetch -> fetch.group().equals(group))
            .map(fetch -> history.trailOf(fetch.call().client()))
            .distinct()
            .toList();
    List<Open> queries =
        history
            .ok(Open.class)
            .filter(
                open ->
                    open.beginning() instanceof Beginning.Committed at && at.group().equals(group))
            .toList();
    Set<String> topics = topicsOf(group);
    boolean drained = history.all(Healed.class).anyMatch(healed -> healed.groups().contains(group));
    for (Key key : history.keys()) {
      Ledger ledger = new Ledger(group, key, members, findings);
      ledger.checkHolders();
      for (Open query : queries) {
        history.trailOf(query.call().client()).of(key).stream()
            .findFirst()
            .ifPresent(
                first ->
                    ledger.checkQuery((Beginning.Committed) query.beginning(), first.position()));
      }
      if (drained && topics.contains(key.topic())) {
        ledger.checkBilledUpTo(history.positionAfter(key, Call::isOk));
      }
    }
  }

  private Set<String> topicsOf(String group) {
    return history
        .answered()
        .filter(ask -> ask.group().equals(group))
        .flatMap(ask -> requireNonNull(ask.answer()).members().stream())
        .flatMap(member -> member.holdings().stream())
        .map(holding -> holding.topic().value())
        .collect(Collectors.toSet());
  }

  private void count(Commit commit) {
    if (commit.call().isUnknown()) {
      findings.reach(HardCase.UNKNOWN_COMMIT);
    }
    if (!commit.cursor().client().equals(commit.call().client())) {
      findings.reach(HardCase.BORROWED_CURSOR);
    }
  }
}
