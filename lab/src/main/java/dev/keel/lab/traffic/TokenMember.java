package dev.keel.lab.traffic;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.history.Event;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedMember;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One stay of a member that bills on commit and keeps its own token. It also tries what it should
 * not: its old token once it has a new one, other members' cursors, a release with an older cursor
 * than its last, its last cursor after joining again, and carrying on as it leaves.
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
  private final Consumer<@Nullable Received> rejoin;
  private final List<Event> unbilled = new ArrayList<>();
  private @Nullable Received last;

  /** Some delivery before the last, up to which a member that fetches ahead has done its work. */
  private @Nullable Received handled;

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
    this.rejoin = inHand -> join(stage, station, team, lines, joining, inHand);
  }

  /** Joins, and again after each stay, with the last delivery of that stay {@code inHand}. */
  static void join(
      Stage stage,
      Station station,
      Team team,
      Lines lines,
      Joining joining,
      @Nullable Received inHand) {
    station.then(
        joining.join(),
        member -> new TokenMember(stage, station, team, lines, joining, member).begin(inHand),
        () -> join(stage, station, team, lines, joining, inHand));
  }

  private void begin(@Nullable Received inHand) {
    trespasser.lookAround();
    trespasser.prowl();
    if (inHand == null || stage.calm) {
      step();
    } else if (station.dice.oneIn(2)) {
      station.then(member.commit(member.token(), inHand, false), answer -> step());
    } else {
      station.then(member.fetchFrom(inHand, habits.pollSize(), Habits.POLL_WAIT), this::handle);
    }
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
      station.rest(
          handled != null && habits.commitsBehind(received) ? this::commitHandled : this::step);
    } else if (last != null && Habits.hasFailed(result, ErrorCode.NOT_OWNER)) {
      quit();
    } else if (Habits.hasFailed(result, ErrorCode.CURSOR_EXPIRED)) {
      station.then(
          member.fetchSkippingExpired(member.token(), habits.pollSize(), Habits.POLL_WAIT),
          this::handle);
    } else {
      refresh();
    }
  }

  private void take(Received received) {
    handled = handled == null || station.dice.oneIn(3) ? last : handled;
    last = received;
    team.latest = received;
    trespasser.note(received);
    unbilled.addAll(received.events());
  }

  private void commit(Received received) {
    station.then(
        member.commit(member.token(), received, received.revoking()),
        result -> {
          if (result instanceof Result.Ok) {
            bill(received);
            owesCommit = false;
            step();
          } else if (Habits.hasFailed(result, ErrorCode.NOT_OWNER)) {
            quit();
          } else {
            station.rest(this::refresh);
          }
        });
  }

  /** After such a release it goes on to commit its last cursor, or to fetch from there. */
  private void commitHandled() {
    Received older = requireNonNull(handled);
    station.then(
        member.commit(member.token(), older, requireNonNull(last).revoking()),
        done -> {
          bill(older);
          owesCommit &= station.dice.oneIn(2);
          step();
        },
        this::refresh);
  }

  private void bill(Received committed) {
    int ahead = requireNonNull(last).mark().received() - committed.mark().received();
    List<Event> covered = unbilled.subList(0, Math.max(0, unbilled.size() - ahead));
    team.billed.addAll(covered);
    covered.clear();
  }

  private void refresh() {
    FencingToken old = member.token();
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
    station.rest(() -> rejoin.accept(last));
  }
}
