package dev.keel.lab.history;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.history.Operation.Ask;
import dev.keel.lab.history.Operation.Fenced;
import dev.keel.lab.history.Operation.Fetch;
import dev.keel.lab.history.Operation.Leave;
import dev.keel.lab.history.Operation.Linger;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.result.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Once any client knows a token to be stale, or a member to have left, no broker honours it. */
record FencingPromises(
    History history, Logs logs, Sightings sightings, Weather weather, Findings findings) {
  void check() {
    Map<String, Call> leaves = new HashMap<>();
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
    long stale = sightings.staleSince(ask.group(), requireNonNull(ask.token()));
    if (stale < ask.call().invoked()) {
      findings.breach(Promise.TOKENS_RISE, "%s gave a token that was stale since %d", ask, stale);
    }
  }

  private void checkStillMember(Fenced request, @Nullable Call leave) {
    if (leave != null && leave.precedes(request.call())) {
      if (request.call().isOk()) {
        findings.breach(Promise.LEFT_IS_REFUSED, "%s came after the leave %s", request, leave);
      } else if (request.call().isRefused()
          || request.call().failedWith(ErrorCode.UNKNOWN_MEMBER)) {
        findings.reach(HardCase.LEFT_MEMBER_REFUSED);
      }
    }
  }

  private void checkToken(Fenced request) {
    FencingToken token = request.token();
    if (token == null) {
      return;
    }
    Call call = request.call();
    long stale = sightings.staleSince(request.group(), token);
    if (stale >= call.invoked()) {
      if (request instanceof Fetch fetch && stale < call.returned()) {
        findings.reach(HardCase.FETCH_OVERTAKEN);
        checkOvertaken(call, token, fetch.events(), stale);
      }
    } else if (call.isOk()) {
      findings.breach(Promise.STALE_IS_REFUSED, "%s was stale since %d", request, stale);
    } else if (call.isRefused()) {
      count(call, sightings.terms(request.group()).staleSince(token.term().value()));
    }
  }

  private void checkLingering(Linger stream) {
    long stale = sightings.staleSince(stream.group(), stream.token());
    if (stream.call().overlaps(stale, stale)) {
      findings.reach(HardCase.PERMIT_OVERTAKEN);
    }
    checkOvertaken(stream.call(), stream.token(), stream.events(), stale);
  }

  private void checkOvertaken(Call call, FencingToken token, List<Event> events, long stale) {
    for (Event event : events) {
      Sent record = logs.find(event);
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

  private void count(Call refusal, long deposed) {
    if (deposed >= refusal.invoked()) {
      findings.reach(HardCase.STALE_GENERATION_REFUSED);
      return;
    }
    findings.reach(HardCase.STALE_TERM_REFUSED);
    if (weather.isPinned(refusal.host()) && weather.isWaking(deposed, refusal)) {
      findings.reach(HardCase.STALE_TERM_AT_WAKING);
    }
  }
}
