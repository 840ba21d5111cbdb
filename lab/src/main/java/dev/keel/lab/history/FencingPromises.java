package dev.keel.lab.history;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.history.Operation.Ask;
import dev.keel.lab.history.Operation.Fenced;
import dev.keel.lab.history.Operation.Fetch;
import dev.keel.lab.history.Operation.InGroup;
import dev.keel.lab.history.Operation.Leave;
import dev.keel.protocol.group.Token;
import java.util.HashMap;
import java.util.Map;

/** Once any client knows a token to be stale, or a member to have left, no broker honours it. */
final class FencingPromises {
  private final History history;
  private final Findings findings;
  private final Map<String, Sightings> sightings = new HashMap<>();
  private final Map<String, Call> leaves = new HashMap<>();

  FencingPromises(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    history.ok(InGroup.class).forEach(operation -> sightingsOf(operation).add(operation));
    history
        .ok(Leave.class)
        .forEach(leave -> leaves.putIfAbsent(leave.call().client(), leave.call()));
  }

  void check() {
    history.answered().forEach(this::checkRising);
    history.all(Fenced.class).forEach(this::checkStillMember);
    history.all(Fenced.class).forEach(this::checkToken);
  }

  private void checkRising(Ask ask) {
    long stale = sightingsOf(ask).staleSince(requireNonNull(ask.answer()).token());
    if (stale < ask.call().invoked()) {
      findings.breach(Promise.TOKENS_RISE, ask + " gave a token that was stale since " + stale);
    }
  }

  private void checkStillMember(Fenced request) {
    Call leave = leaves.get(request.call().client());
    if (leave != null && leave.precedes(request.call())) {
      if (request.call().isOk()) {
        findings.breach(Promise.LEFT_IS_REFUSED, request + " came after the leave " + leave);
      } else if (request.call().isRefused()) {
        findings.reach(HardCase.LEFT_MEMBER_REFUSED);
      }
    }
  }

  private void checkToken(Fenced request) {
    Token token = request.token();
    if (token == null) {
      return;
    }
    Call call = request.call();
    long stale = sightingsOf(request).staleSince(token);
    if (stale >= call.invoked()) {
      if (request instanceof Fetch fetch && stale < call.returned()) {
        checkOvertaken(fetch, stale);
      }
    } else if (call.isOk()) {
      findings.breach(Promise.STALE_IS_REFUSED, request + " was stale since " + stale);
    } else if (call.isRefused()) {
      boolean byTerm = sightingsOf(request).staleSince(token.term()) < call.invoked();
      findings.reach(byTerm ? HardCase.STALE_TERM_REFUSED : HardCase.STALE_GENERATION_REFUSED);
    }
  }

  private void checkOvertaken(Fetch fetch, long stale) {
    findings.reach(HardCase.FETCH_OVERTAKEN);
    for (Event event : fetch.events()) {
      if (history.produceOf(event).filter(produce -> stale < produce.invoked()).isPresent()) {
        findings.breach(
            Promise.WAITING_FETCH_IS_FENCED,
            "%s got %s, sent after %s was seen stale at %d"
                .formatted(fetch.call(), event, fetch.token(), stale));
      }
    }
  }

  private Sightings sightingsOf(InGroup operation) {
    return sightings.computeIfAbsent(operation.group(), group -> new Sightings());
  }
}
