package dev.keel.lab.cluster.traffic;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.DeleteGroup;
import dev.keel.lab.checker.recording.MemberCalls;
import dev.keel.lab.checker.recording.PollResult;
import dev.keel.lab.checker.recording.RecordedConsumer;
import dev.keel.lab.checker.recording.RecordedMember;
import dev.keel.protocol.result.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A group that is made, deleted and made again under one name. It has one member at a time, and
 * each asks for a start of its own, of which only the first may count. It often reads the topic
 * that is deleted and made again too.
 */
final class RecreatedGroup {
  /** A member that has left, with what it last received. */
  private record FormerMember(RecordedMember member, List<String> topics, PollResult received) {}

  private final TrafficContext context;
  private final ClientProcess clientProcess;
  private final RandomChoices random;
  private final ConsumerProfile profile;
  private final String group;
  private List<String> topics = List.of();
  private @Nullable FormerMember former;
  private boolean idle = true;

  RecreatedGroup(TrafficContext context, ClientProcess clientProcess) {
    this.context = context;
    this.clientProcess = clientProcess;
    this.random = clientProcess.random;
    this.profile = new ConsumerProfile(context, random);
    this.group = context.mix.groups().getFirst() + "-recreated";
  }

  void run() {
    idle = context.calm;
    if (!idle) {
      topics = random.some(random.from(1, Math.min(2, context.inUse.size())), context.inUse);
      join();
    }
  }

  /** Whether the group has been deleted for the last time. */
  boolean isIdle() {
    return idle;
  }

  private void join() {
    if (random.oneIn(4)) {
      MemberCalls calls = new MemberCalls.Native(clientProcess.keel.groupCalls());
      clientProcess.then(
          RecordedMember.join(clientProcess.recorder, calls, group, topics),
          this::probe,
          this::goOn);
    } else {
      clientProcess.then(
          RecordedConsumer.join(
              clientProcess.recorder,
              clientProcess.keel,
              group,
              topics,
              profile.anyStart(clientProcess)),
          member -> poll(member, random.scale(1, 20) - 1),
          this::goOn);
    }
  }

  private void goOn() {
    if (context.calm || random.oneIn(2)) {
      delete();
    } else {
      clientProcess.loop.schedule(random.millis(1, 2_000), this::join);
    }
  }

  private void poll(RecordedConsumer member, int pollsLeft) {
    if (pollsLeft == 0 || context.calm) {
      clientProcess.then(member.leave(), left -> goOn());
      return;
    }
    Runnable next = () -> poll(member, pollsLeft - 1);
    clientProcess.then(
        member.poll(profile.pollSize(), ConsumerProfile.POLL_WAIT),
        result -> {
          if (result instanceof Result.Ok<PollResult>(var received)
              && profile.commits(received, received.events())) {
            clientProcess.then(member.commit(received), done -> next.run());
          } else if (ConsumerProfile.hasFailed(result, ErrorCode.CURSOR_EXPIRED)) {
            clientProcess.then(member.skipExpired(), skipped -> next.run());
          } else {
            clientProcess.rest(next);
          }
        });
  }

  /** The token and the cursor of a former member, most often of a namesake, must do nothing. */
  private void probe(RecordedMember member) {
    if (former instanceof FormerMember(var old, var itsTopics, var received)) {
      clientProcess.abandon(old.commit(old.token(), received, false));
      clientProcess.abandon(old.heartbeat());
      if (topics.containsAll(itsTopics)) {
        clientProcess.abandon(member.commit(member.token(), received, false));
      }
    }
    clientProcess.then(
        member.fetch(member.token(), profile.pollSize(), ConsumerProfile.POLL_WAIT),
        result -> {
          if (result instanceof Result.Ok<PollResult>(var received)) {
            former = new FormerMember(member, topics, received);
          }
          if (random.oneIn(2)) {
            deleteWhileInUse(member);
          } else {
            clientProcess.then(member.leave(), left -> goOn());
          }
        });
  }

  /** Unless the member has timed out, that must be refused, which its heartbeat then shows. */
  private void deleteWhileInUse(RecordedMember member) {
    clientProcess.then(
        tryToDelete(),
        tried ->
            clientProcess.then(
                member.heartbeat(), heard -> clientProcess.then(member.leave(), left -> delete())));
  }

  /** Nobody joins until the group is known to be gone, so every member has one incarnation. */
  private void delete() {
    clientProcess.then(
        tryToDelete(),
        result -> {
          boolean gone =
              result instanceof Result.Ok
                  || ConsumerProfile.hasFailed(result, ErrorCode.NO_SUCH_GROUP);
          clientProcess.rest(gone ? this::run : this::delete);
        });
  }

  private CompletableFuture<Result<Done>> tryToDelete() {
    return clientProcess.recorder.record(
        "operator",
        () -> clientProcess.keel.clusterAdmin().deleteGroup(group),
        (call, done) -> new DeleteGroup(call, group));
  }
}
