package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Fenced;
import dev.keel.lab.history.Operation.InGroup;
import dev.keel.lab.history.Operation.Join;
import dev.keel.lab.rules.Fate;
import dev.keel.protocol.group.Token;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A failure never denies what is known to exist, or to be current. */
final class AnswerPromises {
  private final History history;
  private final Trails trails;
  private final Retention retention;
  private final Sightings sightings;
  private final Findings findings;
  private final Map<String, Long> topicsKnown = new HashMap<>();
  private final Map<String, Long> groupsKnown = new HashMap<>();

  AnswerPromises(
      History history, Trails trails, Retention retention, Sightings sightings, Findings findings) {
    this.history = history;
    this.trails = trails;
    this.retention = retention;
    this.sightings = sightings;
    this.findings = findings;
    history.ok(Operation.class).forEach(this::learn);
  }

  void check() {
    for (Operation operation : history.operations()) {
      Failure failure = operation.call().failure();
      if (failure != null && isWrong(failure.code(), operation)) {
        findings.breach(Promise.NO_WRONG_ANSWERS, "%s: %s", operation, failure.message());
      }
    }
  }

  private boolean isWrong(ErrorCode code, Operation failed) {
    Call call = failed.call();
    return switch (code) {
      case NO_SUCH_TOPIC -> !trails.topicsOf(failed).isEmpty() && allTopicsExist(failed);
      case NO_SUCH_GROUP ->
          failed instanceof InGroup inGroup && wasKnown(groupsKnown, inGroup.group(), call);
      // A history uses only cursors that Keel gave.
      case INVALID_CURSOR -> !anyTopic(failed, retention::mayBeDeleted);
      case CURSOR_EXPIRED -> {
        findings.reach(HardCase.CURSOR_EXPIRED);
        yield !anyTopic(failed, retention::mayHaveExpired);
      }
      case STALE_TERM -> wasCurrent(failed, sightings::terms, token -> token.term().value());
      case STALE_GENERATION ->
          wasCurrent(failed, sightings::generations, token -> token.generation().value());
      default -> false;
    };
  }

  private boolean allTopicsExist(Operation failed) {
    return !anyTopic(failed, retention::mayBeDeleted)
        && trails.topicsOf(failed).stream()
            .allMatch(topic -> wasKnown(topicsKnown, topic, failed.call()));
  }

  private boolean anyTopic(Operation failed, BiPredicate<String, Long> byTheEnd) {
    return trails.topicsOf(failed).stream()
        .anyMatch(topic -> byTheEnd.test(topic, failed.call().returned()));
  }

  private static boolean wasCurrent(
      Operation failed, Function<String, Sightings.Series> series, ToLongFunction<Token> part) {
    return failed instanceof Fenced request
        && request.token() != null
        && series
            .apply(request.group())
            .wasCurrentThroughout(part.applyAsLong(request.token()), request.call());
  }

  private static boolean wasKnown(Map<String, Long> known, String name, Call call) {
    return known.getOrDefault(name, Fate.NEVER) < call.invoked();
  }

  private void learn(Operation ok) {
    long time = ok.call().returned();
    if (ok instanceof InGroup inGroup) {
      groupsKnown.merge(inGroup.group(), time, Math::min);
    }
    if (ok instanceof Join || !(ok instanceof InGroup)) {
      trails.topicsOf(ok).forEach(topic -> topicsKnown.merge(topic, time, Math::min));
    }
  }
}
