package dev.keel.lab.checker;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.InGroup;
import dev.keel.lab.checker.Operation.Join;
import dev.keel.lab.checker.Operation.Leave;
import dev.keel.lab.checker.rules.RecordOutcome;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.OwnedKeys;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A member keeps its place while it is heard from, and loses it in time once it is not. */
record MemberPromises(
    History history,
    ClientTraces traces,
    ObservedTokens observedTokens,
    FaultTimeline faultTimeline,
    VerdictBuilder findings) {
  private static final long TIMEOUT = Member.SESSION_TIMEOUT.toNanos();
  private static final long RELEASE_TIMEOUT = Member.RELEASE_TIMEOUT.toNanos();

  void check() {
    Map<String, List<InGroup>> stays = new LinkedHashMap<>();
    history
        .all(InGroup.class)
        .forEach(
            operation ->
                stays
                    .computeIfAbsent(operation.call().client(), client -> new ArrayList<>())
                    .add(operation));
    for (List<InGroup> stay : stays.values()) {
      checkSilence(stay);
      if (stay.stream().noneMatch(op -> op instanceof Fetch fetch && fetch.token() == null)) {
        checkDenials(stay);
      } else if (!mayHaveLostATopic(stay)) {
        checkDenials(stay);
        new LibraryExpulsions(faultTimeline, findings).check(stay);
      }
    }
  }

  /** The library gives up its place when one of its topics is made again. */
  private boolean mayHaveLostATopic(List<InGroup> stay) {
    long from = stay.getFirst().call().invoked() - TIMEOUT;
    long to = stay.getLast().call().returned();
    return traces.topicsOf(stay.getFirst()).stream()
        .anyMatch(topic -> history.topicDeletions().mayLieBetween(topic, from, to));
  }

  /** It is wrong to deny a member that is served afterwards, or that cannot have timed out. */
  private void checkDenials(List<InGroup> stay) {
    long lastServed = Long.MIN_VALUE;
    long leaving = RecordOutcome.NEVER;
    for (InGroup operation : stay) {
      CallRecord call = operation.call();
      if (call.isOk() && operation.token() != null && !operation.isDescription()) {
        lastServed = Math.max(lastServed, call.invoked());
      } else if (operation instanceof Leave && !call.isRefused()) {
        leaving = Math.min(leaving, call.invoked());
      }
    }
    long certain = Math.max(lastServed, Math.min(leaving, safeUntil(stay)));
    for (InGroup operation : stay) {
      CallRecord call = operation.call();
      if (call.failedWith(ErrorCode.UNKNOWN_MEMBER) && call.returned() < certain) {
        findings.breach(
            Promise.NO_WRONG_ANSWERS, "%s, though it was a member until %d", operation, certain);
      }
    }
  }

  /**
   * How long its join, and an unbroken run of heartbeats, keep its place. They do so for a release
   * timeout after the last one at which it owed no release that it still owes.
   */
  private long safeUntil(List<InGroup> stay) {
    if (!(stay.getFirst() instanceof Join join && join.call().isOk())) {
      return Long.MIN_VALUE;
    }
    long safe = join.call().invoked() + TIMEOUT;
    long owedNothing = join.call().invoked();
    Ask previous = null;
    for (InGroup operation : stay) {
      if (operation instanceof Ask ask
          && ask.call().returned() < safe
          && !ownedKeysIn(ask).isEmpty()) {
        if (ownedKeysIn(ask).stream().allMatch(holding -> holding.revoking().isEmpty())) {
          owedNothing = Math.max(owedNothing, ask.call().invoked());
        } else if (previous != null && hasReleased(previous, ask)) {
          owedNothing = Math.max(owedNothing, previous.call().invoked());
        }
        safe =
            Math.max(safe, Math.min(ask.call().invoked() + TIMEOUT, owedNothing + RELEASE_TIMEOUT));
        previous = ask;
      }
    }
    return faultTimeline.hadWrongTimers(join.call().invoked() - TIMEOUT, safe)
            || mayLoseATopic(join, safe)
        ? Long.MIN_VALUE
        : safe;
  }

  /** A library leaves, and joins again, when a topic has been made again. */
  private boolean mayLoseATopic(Join join, long until) {
    return join.topics().stream()
        .anyMatch(
            topic -> history.topicDeletions().mayLieBetween(topic, join.call().invoked(), until));
  }

  private static boolean hasReleased(Ask asked, Ask later) {
    Generation then = requireNonNull(asked.token()).generation();
    for (OwnedKeys before : ownedKeysIn(asked)) {
      for (OwnedKeys now : ownedKeysIn(later)) {
        if (now.topic().equals(before.topic())
            && !before.revoking().select(now.heldSince(then).at(0)).isEmpty()) {
          return false;
        }
      }
    }
    return true;
  }

  private static List<OwnedKeys> ownedKeysIn(Ask ask) {
    return ask.answer() == null
        ? List.of()
        : ask.answer().members().stream().flatMap(member -> member.ownedKeys().stream()).toList();
  }

  /** Losing a member makes a new generation, so the last that a silent one was in must end. */
  private void checkSilence(List<InGroup> stay) {
    InGroup last = null;
    long silent = Long.MIN_VALUE;
    for (InGroup operation : stay) {
      silent = Math.max(silent, operation.call().returned());
      if (operation.call().isOk() && operation.token() != null && !operation.isDescription()) {
        last = operation;
      }
    }
    if (last != null) {
      long generation = requireNonNull(last.token()).generation().value();
      long lasted = observedTokens.generations(last.group()).lastConfirmed(generation);
      if (faultTimeline
          .livenessWindows()
          .isExpiryOverdue(
              silent, lasted, faultTimeline.deadlines().failover(), Member.SESSION_TIMEOUT)) {
        findings.breach(
            Promise.PROGRESS, "%s fell silent at %d, but was a member at %d", last, silent, lasted);
      }
    }
  }
}
