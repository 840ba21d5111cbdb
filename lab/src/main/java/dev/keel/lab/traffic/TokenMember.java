package dev.keel.lab.traffic;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.history.Event;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedMember;
import dev.keel.protocol.group.Token;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One stay of a member that bills on commit and keeps its own token. It also tries what it should
 * not: its old token once it has a new one, other members' cursors, and carrying on as it leaves.
 */
final class TokenMember {
  /** Asks for a new stay. */
  interface Joining {
    CompletableFuture<Result<RecordedMember>> join();
  }

  private final Stage stage;
  private final Station station;
  private final Team team;
  private final Habits habits;
  private final RecordedMember member;
  private final Trespasser trespasser;
  private final Runnable rejoin;
  private final List<Event> unbilled = new ArrayList<>();
  private @Nullable Received last;

  /** A release whose outcome is unknown must be settled before anything more is fetched. */
  private boolean owesCommit;

  private TokenMember(
      Stage stage,
      Station station,
      Team team,
      Lines lines,
      Joining joining,
      RecordedMember member) {
    this.stage = stage;
    this.station = station;
    this.team = team;
    this.habits = new Habits(stage, station.dice);
    this.member = member;
    this.trespasser = new Trespasser(stage, station, lines, member);
    this.rejoin = () -> join(stage, station, team, lines, joining);
  }

  /** Joins, and again after each stay. */
  static void join(Stage stage, Station station, Team team, Lines lines, Joining joining) {
    station.then(
        joining.join(),
        member -> new TokenMember(stage, station, team, lines, joining, member).begin(),
        () -> join(stage, station, team, lines, joining));
  }

  private void begin() {
    trespasser.lookAround();
    trespasser.prowl();
    step();
  }

  private void step() {
    if (habits.quits()) {
      quit();
    } else if (owesCommit) {
      commit(requireNonNull(last));
    } else if (!stage.over) {
      borrowCursor();
      station.then(member.fetch(member.token(), habits.pollSize(), Habits.POLL_WAIT), this::handle);
    }
  }

  private void borrowCursor() {
    Received anybodys = team.latest;
    if (anybodys != null && !stage.calm && station.dice.oneIn(20)) {
      station.abandon(member.commit(member.token(), anybodys, false));
    }
  }

  private void handle(Result<Received> result) {
    if (result instanceof Result.Ok<Received>(var received)) {
      take(received);
      owesCommit = habits.commits(received, unbilled);
      station.rest(this::step);
    } else if (Habits.hasFailed(result, ErrorCode.CURSOR_EXPIRED)) {
      station.then(
          member.fetchSkippingExpired(member.token(), habits.pollSize(), Habits.POLL_WAIT),
          this::handle);
    } else {
      refresh();
    }
  }

  private void take(Received received) {
    last = received;
    team.latest = received;
    trespasser.note(received);
    unbilled.addAll(received.events());
  }

  private void commit(Received received) {
    station.then(
        member.commit(member.token(), received, received.revoking()),
        done -> {
          team.billed.addAll(unbilled);
          unbilled.clear();
          owesCommit = false;
          step();
        },
        this::refresh);
  }

  private void refresh() {
    Token old = member.token();
    station.then(
        member.heartbeat(),
        result -> {
          if (Habits.hasFailed(result, ErrorCode.UNKNOWN_MEMBER)) {
            end();
          } else {
            if (member.token().isAfter(old)) {
              trespasser.tryAll();
              trespasser.lookAround();
            }
            station.rest(this::step);
          }
        });
  }

  /** A last commit races with the leave, and another follows it. */
  private void quit() {
    station.loop.schedule(station.dice.micros(10, 20_000), trespasser::tryAll);
    station.then(member.leave(), left -> end());
  }

  private void end() {
    trespasser.tryAll();
    trespasser.retire();
    station.rest(rejoin);
  }
}
