package dev.keel.lab.traffic;

import dev.keel.lab.history.Event;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedConsumer;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bills on commit, through a {@code GroupConsumer}. It may quit with records uncommitted, and
 * commit an older cursor, even one of an earlier stay.
 */
final class LibraryMember {
  private final Stage stage;
  private final Station station;
  private final Team team;
  private final Habits habits;
  private final List<Event> unbilled = new ArrayList<>();
  private String stay = "";
  private @Nullable Received previous;

  LibraryMember(Stage stage, Station station, Team team) {
    this.stage = stage;
    this.station = station;
    this.team = team;
    this.habits = new Habits(stage, station.dice);
  }

  void join() {
    station.then(
        RecordedConsumer.join(station.recorder, station.keel, team.group, stage.lasting),
        this::step,
        this::join);
  }

  private void step(RecordedConsumer member) {
    if (habits.quits()) {
      station.then(member.leave(), left -> station.rest(this::join));
    } else if (!stage.over) {
      station.then(member.poll(habits.pollSize(), Habits.POLL_WAIT), got -> handle(member, got));
    }
  }

  private void handle(RecordedConsumer member, Result<Received> result) {
    if (result instanceof Result.Ok<Received>(var received)) {
      take(member, received);
    } else if (Habits.hasFailed(result, ErrorCode.CURSOR_EXPIRED)) {
      station.then(member.skipExpired(), skipped -> step(member), () -> step(member));
    } else {
      station.rest(() -> step(member));
    }
  }

  private void take(RecordedConsumer member, Received received) {
    if (!received.mark().client().equals(stay)) {
      stay = received.mark().client();
      unbilled.clear();
    }
    team.latest = received;
    unbilled.addAll(received.events());
    Received older = previous;
    previous = received;
    if (older != null && habits.commitsBehind(received)) {
      station.then(member.commit(older), answer -> commitIfDue(member, received));
    } else {
      commitIfDue(member, received);
    }
  }

  private void commitIfDue(RecordedConsumer member, Received received) {
    if (habits.commits(received, unbilled)) {
      station.then(member.commit(received), done -> bill(member), () -> step(member));
    } else {
      step(member);
    }
  }

  private void bill(RecordedConsumer member) {
    team.billed.addAll(unbilled);
    unbilled.clear();
    step(member);
  }
}
