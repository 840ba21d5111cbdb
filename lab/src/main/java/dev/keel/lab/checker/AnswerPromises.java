package dev.keel.lab.checker;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Fenced;
import dev.keel.lab.checker.Operation.InGroup;
import dev.keel.lab.checker.Operation.Join;
import dev.keel.lab.checker.Operation.Open;
import dev.keel.lab.checker.rules.RecordOutcome;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.result.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A failure never denies what is known to exist, or to be current. */
final class AnswerPromises {
  /** A topic or a group, between two deletions of its name. */
  private record Incarnation(String name, int number) {}

  private final History history;
  private final ClientTraces traces;
  private final RetentionModel retention;
  private final ObservedTokens observedTokens;
  private final VerdictBuilder findings;
  private final Map<Incarnation, Long> topicsKnown = new HashMap<>();
  private final Map<Incarnation, Long> groupsKnown = new HashMap<>();

  AnswerPromises(
      History history,
      ClientTraces traces,
      RetentionModel retention,
      ObservedTokens observedTokens,
      VerdictBuilder findings) {
    this.history = history;
    this.traces = traces;
    this.retention = retention;
    this.observedTokens = observedTokens;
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
    CallRecord call = failed.call();
    return switch (code) {
      case NO_SUCH_TOPIC -> !traces.topicsOf(failed).isEmpty() && allTopicsExist(failed);
      case NO_SUCH_GROUP ->
          failed instanceof InGroup inGroup
              && existed(groupsKnown, history.groupDeletions(), inGroup.group(), call);
      // A history uses only cursors that Keel gave.
      case INVALID_CURSOR -> !mayHaveLostItsTopic(failed);
      case CURSOR_EXPIRED -> {
        findings.reach(CoverageCase.CURSOR_EXPIRED);
        Set<SentRecord> behind = traces.surelyBehind(failed);
        yield !anyTopic(
            failed,
            (topic, time) ->
                retention.mayHaveExpired(topic, time, record -> !behind.contains(record)));
      }
      case STALE_TERM -> wasCurrent(failed, observedTokens::terms, token -> token.term().value());
      case STALE_GENERATION ->
          wasCurrent(failed, observedTokens::generations, token -> token.generation().value());
      default -> false;
    };
  }

  private boolean allTopicsExist(Operation failed) {
    return !mayHaveLostItsTopic(failed)
        && traces.topicsOf(failed).stream()
            .allMatch(
                topic -> existed(topicsKnown, history.topicDeletions(), topic, failed.call()));
  }

  /** A cursor or a member keeps to one incarnation, and any other call finds the current one. */
  private boolean mayHaveLostItsTopic(Operation failed) {
    Open reader = failed instanceof Open open ? open : traces.openOf(failed.call().client());
    long since =
        reader != null
            ? traces.originOf(reader).call().invoked()
            : failed instanceof InGroup && !(failed instanceof Join)
                ? Long.MIN_VALUE
                : failed.call().invoked();
    return anyTopic(
        failed, (topic, until) -> history.topicDeletions().mayLieBetween(topic, since, until));
  }

  private boolean anyTopic(Operation failed, BiPredicate<String, Long> byTheEnd) {
    return traces.topicsOf(failed).stream()
        .anyMatch(topic -> byTheEnd.test(topic, failed.call().returned()));
  }

  private static boolean wasCurrent(
      Operation failed,
      Function<String, ObservedTokens.Series> series,
      ToLongFunction<FencingToken> part) {
    return failed instanceof Fenced request
        && request.token() != null
        && series
            .apply(request.group())
            .wasCurrentThroughout(part.applyAsLong(request.token()), request.call());
  }

  private static boolean existed(
      Map<Incarnation, Long> known, Deletions deletions, String name, CallRecord call) {
    return known.getOrDefault(incarnation(deletions, name, call), RecordOutcome.NEVER)
            < call.invoked()
        && !deletions.mayLieBetween(name, call.invoked(), call.returned());
  }

  private static Incarnation incarnation(Deletions deletions, String name, CallRecord call) {
    return new Incarnation(name, deletions.incarnationAt(name, call.invoked()));
  }

  /** A reader may still be given what it had fetched before a deletion, so reads show nothing. */
  private void learn(Operation ok) {
    CallRecord call = ok.call();
    if (ok instanceof InGroup inGroup) {
      groupsKnown.merge(
          incarnation(history.groupDeletions(), inGroup.group(), call), call.returned(), Math::min);
    }
    if (ok instanceof Join
        || ok instanceof Open
        || (!(ok instanceof InGroup) && traces.openOf(call.client()) == null)) {
      for (String topic : traces.topicsOf(ok)) {
        topicsKnown.merge(
            incarnation(history.topicDeletions(), topic, call), call.returned(), Math::min);
      }
    }
  }
}
