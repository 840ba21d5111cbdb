package dev.keel.lab.cluster.chaos;

import static dev.keel.lab.cluster.chaos.RecordedLoad.ok;

import dev.keel.cli.terminal.Deadline;
import dev.keel.common.Done;
import dev.keel.lab.checker.recording.MemberCalls;
import dev.keel.lab.checker.recording.PollResult;
import dev.keel.lab.checker.recording.RecordedMember;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** A member that takes some records and then goes silent, with its token and cursor in hand. */
record SilentMember(RecordedMember member, PollResult received) {
  static SilentMember in(RecordedLoad play, String group, List<String> topics) {
    MemberCalls calls = new MemberCalls.Native(play.keel.groupCalls());
    Supplier<RecordedMember> join =
        () -> ok(() -> RecordedMember.join(play.recorder, calls, group, topics));
    RecordedMember member = join.get();
    for (Deadline end = Deadline.after(ClusterWaiter.LIMIT); !end.hasPassed(); ) {
      if (member.heartbeat().join() instanceof Result.Failed) {
        member = join.get();
      }
      if (member.fetch(member.token(), 10, Duration.ofMillis(200)).join()
          instanceof Result.Ok<PollResult>(var received)) {
        if (!received.events().isEmpty()) {
          return new SilentMember(member, received);
        }
        member.commit(member.token(), received, received.revoking()).join();
      }
    }
    throw new AssertionError("A new member of " + group + " was never given a record.");
  }

  Result<Done> commit() {
    return member.commit(member.token(), received, false).join();
  }

  Result<PollResult> fetch() {
    return member.fetch(member.token(), 10, Duration.ZERO).join();
  }
}
