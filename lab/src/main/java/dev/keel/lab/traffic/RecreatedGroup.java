package dev.keel.lab.traffic;

import dev.keel.lab.history.Operation.DeleteGroup;
import dev.keel.lab.recording.MemberCalls;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedConsumer;
import dev.keel.lab.recording.RecordedMember;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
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
  private record FormerMember(RecordedMember member, List<String> topics, Received received) {}

  private final Stage stage;
  private final Station station;
  private final Dice dice;
  private final Habits habits;
  private final String group;
  private List<String> topics = List.of();
  private @Nullable FormerMember former;
  private boolean idle = true;

  RecreatedGroup(Stage stage, Station station) {
    this.stage = stage;
    this.station = station;
    this.dice = station.dice;
    this.habits = new Habits(stage, dice);
    this.group = stage.mix.groups().getFirst() + "-recreated";
  }

  void run() {
    idle = stage.calm;
    if (!idle) {
      topics = dice.some(dice.from(1, Math.min(2, stage.inUse.size())), stage.inUse);
      join();
    }
  }

  /** Whether the group has been deleted for the last time. */
  boolean isIdle() {
    return idle;
  }

  private void join() {
    if (dice.oneIn(4)) {
      MemberCalls calls = new MemberCalls.Native(station.keel.groupCalls());
      station.then(
          RecordedMember.join(station.recorder, calls, group, topics), this::probe, this::goOn);
    } else {
      station.then(
          RecordedConsumer.join(
              station.recorder, station.keel, group, topics, habits.anyStart(station)),
          member -> poll(member, dice.scale(1, 20) - 1),
          this::goOn);
    }
  }

  private void goOn() {
    if (stage.calm || dice.oneIn(2)) {
      delete();
    } else {
      station.loop.schedule(dice.millis(1, 2_000), this::join);
    }
  }

  private void poll(RecordedConsumer member, int pollsLeft) {
    if (pollsLeft == 0 || stage.calm) {
      station.then(member.leave(), left -> goOn());
      return;
    }
    Runnable next = () -> poll(member, pollsLeft - 1);
    station.then(
        member.poll(habits.pollSize(), Habits.POLL_WAIT),
        result -> {
          if (result instanceof Result.Ok<Received>(var received)
              && habits.commits(received, received.events())) {
            station.then(member.commit(received), done -> next.run());
          } else if (Habits.hasFailed(result, ErrorCode.CURSOR_EXPIRED)) {
            station.then(member.skipExpired(), skipped -> next.run());
          } else {
            station.rest(next);
          }
        });
  }

  /** The token and the cursor of a former member, most often of a namesake, must do nothing. */
  private void probe(RecordedMember member) {
    if (former instanceof FormerMember(var old, var itsTopics, var received)) {
      station.abandon(old.commit(old.token(), received, false));
      station.abandon(old.heartbeat());
      if (topics.containsAll(itsTopics)) {
        station.abandon(member.commit(member.token(), received, false));
      }
    }
    station.then(
        member.fetch(member.token(), habits.pollSize(), Habits.POLL_WAIT),
        result -> {
          if (result instanceof Result.Ok<Received>(var received)) {
            former = new FormerMember(member, topics, received);
          }
          if (dice.oneIn(2)) {
            deleteWhileInUse(member);
          } else {
            station.then(member.leave(), left -> goOn());
          }
        });
  }

  /** Unless the member has timed out, that must be refused, which its heartbeat then shows. */
  private void deleteWhileInUse(RecordedMember member) {
    station.then(
        tryToDelete(),
        tried ->
            station.then(
                member.heartbeat(), heard -> station.then(member.leave(), left -> delete())));
  }

  /** Nobody joins until the group is known to be gone, so every member has one incarnation. */
  private void delete() {
    station.then(
        tryToDelete(),
        result -> {
          boolean gone =
              result instanceof Result.Ok || Habits.hasFailed(result, ErrorCode.NO_SUCH_GROUP);
          station.rest(gone ? this::run : this::delete);
        });
  }

  private CompletableFuture<Result<Done>> tryToDelete() {
    return station.recorder.record(
        "operator",
        () -> station.keel.admin().deleteGroup(group),
        (call, done) -> new DeleteGroup(call, group));
  }
}
