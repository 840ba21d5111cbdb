package dev.keel.lab.checker;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Serving;
import dev.keel.lab.checker.Operation.Standing;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeySet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** All that coordinators say of one term, or of one generation, agrees. */
final class CoordinatorPromises {
  /** A term or a generation of a group. */
  private record GroupEpoch(String group, long number) {}

  private final History history;
  private final VerdictBuilder findings;
  private final Set<String> brokers = new HashSet<>();
  private final Map<GroupEpoch, String> coordinators = new HashMap<>();
  private final Map<String, String> lastCoordinators = new HashMap<>();
  private final Map<GroupEpoch, Set<MemberId>> rosters = new HashMap<>();
  private final Map<GroupEpoch, Map<MemberId, Member>> members = new HashMap<>();

  CoordinatorPromises(History history, VerdictBuilder findings) {
    this.history = history;
    this.findings = findings;
    history.all(Serving.class).forEach(serving -> brokers.addAll(serving.brokers()));
  }

  void check() {
    Set<List<Object>> said = new HashSet<>();
    history
        .answered()
        .filter(ask -> said.add(List.of(ask.group(), requireNonNull(ask.answer()))))
        .forEach(ask -> check(ask, requireNonNull(ask.answer())));
  }

  private void check(Ask ask, Standing answer) {
    GroupEpoch generation = new GroupEpoch(ask.group(), answer.token().generation().value());
    Map<MemberId, Member> known =
        members.computeIfAbsent(generation, groupEpoch -> new LinkedHashMap<>());
    for (Member member : answer.members()) {
      known.merge(member.id(), member, (old, told) -> old.ownedKeys().isEmpty() ? told : old);
      known.values().stream()
          .filter(other -> contradict(member, other))
          .forEach(other -> breach(ask, other));
    }
    String coordinator = answer.coordinator();
    if (coordinator != null) {
      checkCoordinator(
          ask, new GroupEpoch(ask.group(), answer.token().term().value()), coordinator);
      Set<MemberId> listed = answer.members().stream().map(Member::id).collect(Collectors.toSet());
      if (!rosters.computeIfAbsent(generation, groupEpoch -> listed).equals(listed)) {
        breach(ask, known.keySet());
      }
    }
    if (!rosters.getOrDefault(generation, known.keySet()).equals(known.keySet())) {
      breach(ask, known.keySet());
    }
  }

  private void checkCoordinator(Ask ask, GroupEpoch term, String coordinator) {
    String broker = coordinator.replaceFirst("@[^@]*$", "");
    if (!brokers.isEmpty() && !brokers.contains(broker)) {
      findings.breach(Promise.ONE_COORDINATOR, "%s names no broker of %s", ask, brokers);
    }
    String other = coordinators.putIfAbsent(term, coordinator);
    if (other == null) {
      String last = lastCoordinators.put(ask.group(), coordinator);
      if (last != null && !last.equals(coordinator)) {
        findings.reach(CoverageCase.NEW_COORDINATOR);
      }
    } else if (!other.equals(coordinator)) {
      breach(ask, other);
    }
  }

  /** One member always holds the same keys, and two never hold the same key. HTTP may not tell. */
  private static boolean contradict(Member one, Member other) {
    return !other.ownedKeys().isEmpty()
        && one.ownedKeys().stream()
            .anyMatch(
                holding -> {
                  OwnedKeys rival = other.ownedKeysIn(holding.topic());
                  KeySet theirs = rival == null ? KeySet.NONE : rival.keys();
                  return one.id().equals(other.id())
                      ? !holding.keys().equals(theirs)
                      : !holding.keys().minus(theirs).equals(holding.keys());
                });
  }

  private void breach(Ask ask, Object other) {
    findings.breach(Promise.ONE_COORDINATOR, "%s disagrees with %s", ask, other);
  }
}
