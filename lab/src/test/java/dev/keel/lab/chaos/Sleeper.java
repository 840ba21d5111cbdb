package dev.keel.lab.chaos;

import static dev.keel.lab.chaos.Rehearsal.ok;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.recording.MemberCalls;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedMember;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** A member that takes some records and then goes silent, with its token and cursor in hand. */
record Sleeper(RecordedMember member, Received received) {
  static Sleeper in(Rehearsal play, String group, List<String> topics) {
    MemberCalls calls = new MemberCalls.Native(play.keel.groupCalls());
    Supplier<RecordedMember> join =
        () -> ok(() -> RecordedMember.join(play.recorder, calls, group, topics));
    RecordedMember member = join.get();
    for (Deadline end = Deadline.after(Patience.LIMIT); !end.hasPassed(); ) {
      if (member.heartbeat().join() instanceof Result.Failed) {
        member = join.get();
      }
      if (member.fetch(member.token(), 10, Duration.ofMillis(200)).join()
          instanceof Result.Ok<Received>(var received)) {
        if (!received.events().isEmpty()) {
          return new Sleeper(member, received);
        }
        member.commit(member.token(), received, received.revoking()).join();
      }
    }
    throw new AssertionError("A new member of " + group + " was never given a record.");
  }

  Result<Done> commit() {
    return member.commit(member.token(), received, false).join();
  }

  Result<Received> fetch() {
    return member.fetch(member.token(), 10, Duration.ZERO).join();
  }
}
