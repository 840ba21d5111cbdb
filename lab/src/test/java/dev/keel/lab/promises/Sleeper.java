package dev.keel.lab.promises;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.group.GroupCalls;
import dev.keel.lab.recording.MemberCalls;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedMember;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.function.Supplier;

/** A member that takes some records and then goes silent, with its token and cursor in hand. */
record Sleeper(RecordedMember member, Received received) {
  static Sleeper in(Team team, GroupCalls calls) {
    Deadline deadline = Deadline.after(Await.LIMIT);
    Supplier<RecordedMember> join =
        () ->
            Await.ok(
                () ->
                    RecordedMember.join(
                        team.recorder, new MemberCalls.Native(calls), team.group, team.topics));
    RecordedMember member = join.get();
    while (!deadline.hasPassed()) {
      if (Await.attempt(member.heartbeat()).isEmpty()) {
        member = join.get();
      }
      if (Await.answer(member.fetch(member.token(), 10, Team.POLL_WAIT))
          instanceof Result.Ok<Received>(var received)) {
        if (!received.events().isEmpty()) {
          return new Sleeper(member, received);
        }
        Await.answer(member.commit(member.token(), received, received.revoking()));
      }
    }
    throw new AssertionError("A new member of " + team.group + " was never given a record.");
  }

  Result<Done> commit() {
    return Await.answer(member.commit(member.token(), received, false));
  }

  Result<Received> fetch() {
    return Await.answer(member.fetch(member.token(), 10, Duration.ZERO));
  }
}
