package dev.keel.lab.checker;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Fenced;
import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.Leave;
import dev.keel.lab.checker.Operation.Linger;
import dev.keel.protocol.group.FencingToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Once any client knows a token to be stale, or a member to have left, no broker honours it. */
record FencingPromises(
    History history,
    ObservedLogs logs,
    ObservedTokens observedTokens,
    FaultTimeline faultTimeline,
    VerdictBuilder findings) {
  void check() {
    Map<String, CallRecord> leaves = new HashMap<>();
    history
        .ok(Leave.class)
        .forEach(leave -> leaves.putIfAbsent(leave.call().client(), leave.call()));
    history.answered().forEach(this::checkRising);
    history.all(Linger.class).forEach(this::checkLingering);
    history
        .all(Fenced.class)
        .forEach(
            request -> {
              checkStillMember(request, leaves.get(request.call().client()));
              checkToken(request);
            });
  }

  private void checkRising(Ask ask) {
    long stale = observedTokens.staleSince(ask.group(), requireNonNull(ask.token()));
    if (stale < ask.call().invoked()) {
      findings.breach(Promise.TOKENS_RISE, "%s gave a token that was stale since %d", ask, stale);
    }
  }

  private void checkStillMember(Fenced request, @Nullable CallRecord leave) {
    if (leave != null && leave.precedes(request.call())) {
      if (request.call().isOk()) {
        findings.breach(Promise.LEFT_IS_REFUSED, "%s came after the leave %s", request, leave);
      } else if (request.call().isRefused()
          || request.call().failedWith(ErrorCode.UNKNOWN_MEMBER)) {
        findings.reach(CoverageCase.LEFT_MEMBER_REFUSED);
      }
    }
  }

  private void checkToken(Fenced request) {
    FencingToken token = request.token();
    if (token == null) {
      return;
    }
    CallRecord call = request.call();
    long stale = observedTokens.staleSince(request.group(), token);
    if (stale >= call.invoked()) {
      if (request instanceof Fetch fetch && stale < call.returned()) {
        findings.reach(CoverageCase.FETCH_OVERTAKEN);
        checkOvertaken(call, token, fetch.events(), stale);
      }
    } else if (call.isOk()) {
      findings.breach(Promise.STALE_IS_REFUSED, "%s was stale since %d", request, stale);
    } else if (call.isRefused()) {
      count(call, observedTokens.terms(request.group()).staleSince(token.term().value()));
    }
  }

  private void checkLingering(Linger stream) {
    long stale = observedTokens.staleSince(stream.group(), stream.token());
    if (stream.call().overlaps(stale, stale)) {
      findings.reach(CoverageCase.PERMIT_OVERTAKEN);
    }
    checkOvertaken(stream.call(), stream.token(), stream.events(), stale);
  }

  private void checkOvertaken(
      CallRecord call, FencingToken token, List<AppRecord> events, long stale) {
    for (AppRecord event : events) {
      SentRecord record = logs.find(event);
      if (record != null && stale < record.offeredNanos()) {
        findings.breach(
            Promise.WAITING_FETCH_IS_FENCED,
            "%s got %s, sent after %s was seen stale at %d",
            call,
            record,
            token,
            stale);
      }
    }
  }

  private void count(CallRecord refusal, long deposed) {
    if (deposed >= refusal.invoked()) {
      findings.reach(CoverageCase.STALE_GENERATION_REFUSED);
      return;
    }
    findings.reach(CoverageCase.STALE_TERM_REFUSED);
    if (faultTimeline.isPinned(refusal.host()) && faultTimeline.isWaking(deposed, refusal)) {
      findings.reach(CoverageCase.STALE_TERM_AT_WAKING);
    }
  }
}
