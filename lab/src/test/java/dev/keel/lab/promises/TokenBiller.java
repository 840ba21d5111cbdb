package dev.keel.lab.promises;

import static java.util.Objects.requireNonNull;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.group.GroupCalls;
import dev.keel.lab.history.Event;
import dev.keel.lab.recording.MemberCalls;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedMember;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Token;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bills on commit, and keeps its own token. It also tries what it should not: its old token once it
 * has a new one, other members' cursors, and carrying on after it has left.
 */
final class TokenBiller {
  private final Team team;
  private final GroupCalls calls;
  private final List<Event> unbilled = new ArrayList<>();
  private @Nullable RecordedMember current;
  private @Nullable Received last;

  /** A release whose outcome is unknown must be settled before anything more is fetched. */
  private boolean owesCommit;

  TokenBiller(Team team, GroupCalls calls) {
    this.team = team;
    this.calls = calls;
  }

  void step() {
    RecordedMember member = current;
    if (member == null) {
      join();
    } else if (team.quits()) {
      quit(member);
    } else if (owesCommit) {
      commit(member, requireNonNull(last));
    } else {
      fetch(member);
    }
  }

  private void join() {
    unbilled.clear();
    last = null;
    owesCommit = false;
    current =
        Await.attempt(
                RecordedMember.join(
                    team.recorder, new MemberCalls.Native(calls), team.group, team.topics))
            .orElse(null);
  }

  private void fetch(RecordedMember member) {
    Received anybodys = team.latest;
    if (anybodys != null && team.random.nextInt(20) == 0) {
      Await.answer(member.commit(member.token(), anybodys, false));
    }
    if (Await.answer(member.fetch(member.token(), team.pollSize(), Team.POLL_WAIT))
        instanceof Result.Ok<Received>(var received)) {
      last = received;
      team.latest = received;
      unbilled.addAll(received.events());
      owesCommit = team.commitsAfter(received);
    } else {
      refresh(member);
    }
  }

  private void commit(RecordedMember member, Received received) {
    if (Await.answer(member.commit(member.token(), received, received.revoking()))
        instanceof Result.Ok) {
      team.billed.advance(unbilled);
      unbilled.clear();
      owesCommit = false;
    } else {
      refresh(member);
    }
  }

  private void refresh(RecordedMember member) {
    Token old = member.token();
    if (Await.answer(member.heartbeat()) instanceof Result.Failed<Assignment>(var failure)
        && failure.code() == ErrorCode.UNKNOWN_MEMBER) {
      current = null;
    } else if (member.token().isAfter(old)) {
      trespass(member, old);
    } else {
      Deadline.pause();
    }
  }

  private void quit(RecordedMember member) {
    current = null;
    if (Await.attempt(member.leave()).isPresent()) {
      trespass(member, member.token());
    }
  }

  private void trespass(RecordedMember member, Token token) {
    Await.answer(member.fetch(token, 1, Duration.ZERO));
    if (last != null) {
      Await.answer(member.commit(token, last, false));
    }
  }
}
