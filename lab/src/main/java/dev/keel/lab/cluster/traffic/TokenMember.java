package dev.keel.lab.cluster.traffic;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.recording.PollResult;
import dev.keel.lab.checker.recording.RecordedMember;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One session of a member that bills on commit and keeps its own token. It also tries what it
 * should not: its old token once it has a new one, other members' cursors, a release with an older
 * cursor than its last, its last cursor after joining again, and carrying on as it leaves.
 */
final class TokenMember {
  /** Asks for a new stay. */
  interface Joining {
    CompletableFuture<Result<RecordedMember>> join();
  }

  private final TrafficContext context;
  private final ClientProcess clientProcess;
  private final GroupContext team;
  private final ConsumerProfile profile;
  private final RecordedMember member;
  private final StaleTokenClient staleTokenClient;
  private final Consumer<@Nullable PollResult> rejoin;
  private final List<AppRecord> unbilled = new ArrayList<>();
  private @Nullable PollResult last;

  /** Some delivery before the last, up to which a member that fetches ahead has done its work. */
  private @Nullable PollResult handled;

  /** A release whose outcome is unknown must be settled before anything more is fetched. */
  private boolean owesCommit;

  private TokenMember(
      TrafficContext context,
      ClientProcess clientProcess,
      GroupContext team,
      RawConnections rawConnections,
      Joining joining,
      RecordedMember member) {
    this.context = context;
    this.clientProcess = clientProcess;
    this.team = team;
    this.profile = new ConsumerProfile(context, clientProcess.random);
    this.member = member;
    this.staleTokenClient = new StaleTokenClient(context, clientProcess, rawConnections, member);
    this.rejoin = inHand -> join(context, clientProcess, team, rawConnections, joining, inHand);
  }

  /** Joins, and again after each stay, with the last delivery of that stay {@code inHand}. */
  static void join(
      TrafficContext context,
      ClientProcess clientProcess,
      GroupContext team,
      RawConnections rawConnections,
      Joining joining,
      @Nullable PollResult inHand) {
    clientProcess.then(
        joining.join(),
        member ->
            new TokenMember(context, clientProcess, team, rawConnections, joining, member)
                .begin(inHand),
        () -> join(context, clientProcess, team, rawConnections, joining, inHand));
  }

  private void begin(@Nullable PollResult inHand) {
    staleTokenClient.lookAround();
    staleTokenClient.run();
    if (inHand == null || context.calm) {
      step();
    } else if (clientProcess.random.oneIn(2)) {
      clientProcess.then(member.commit(member.token(), inHand, false), answer -> step());
    } else {
      clientProcess.then(
          member.fetchFrom(inHand, profile.pollSize(), ConsumerProfile.POLL_WAIT), this::handle);
    }
  }

  private void step() {
    if (profile.quits()) {
      quit();
    } else if (owesCommit) {
      commit(requireNonNull(last));
    } else if (!context.over) {
      borrowCursor();
      clientProcess.then(
          member.fetch(member.token(), profile.pollSize(), ConsumerProfile.POLL_WAIT),
          this::handle);
    }
  }

  private void borrowCursor() {
    PollResult anybodys = team.latest;
    if (anybodys != null && !context.calm && clientProcess.random.oneIn(20)) {
      clientProcess.abandon(member.commit(member.token(), anybodys, false));
    }
  }

  private void handle(Result<PollResult> result) {
    if (result instanceof Result.Ok<PollResult>(var received)) {
      take(received);
      owesCommit = profile.commits(received, unbilled);
      Runnable next =
          handled != null && profile.commitsBehind(received) ? this::commitHandled : this::step;
      if (profile.isSlow(received)) {
        work(profile.slowBatchTime(), next);
      } else {
        clientProcess.rest(next);
      }
    } else if (last != null && ConsumerProfile.hasFailed(result, ErrorCode.NOT_OWNER)) {
      quit();
    } else if (ConsumerProfile.hasFailed(result, ErrorCode.CURSOR_EXPIRED)) {
      clientProcess.then(
          member.fetchSkippingExpired(
              member.token(), profile.pollSize(), ConsumerProfile.POLL_WAIT),
          this::handle);
    } else {
      refresh();
    }
  }

  /** Sends nothing but heartbeats for that long. */
  private void work(Duration left, Runnable next) {
    if (left.isPositive()) {
      clientProcess.loop.schedule(
          Member.HEARTBEAT_PERIOD,
          () ->
              clientProcess.then(
                  member.heartbeat(), answer -> work(left.minus(Member.HEARTBEAT_PERIOD), next)));
    } else {
      next.run();
    }
  }

  private void take(PollResult received) {
    handled = handled == null || clientProcess.random.oneIn(3) ? last : handled;
    last = received;
    team.latest = received;
    staleTokenClient.note(received);
    unbilled.addAll(received.events());
  }

  private void commit(PollResult received) {
    clientProcess.then(
        member.commit(member.token(), received, received.revoking()),
        result -> {
          if (result instanceof Result.Ok) {
            bill(received);
            owesCommit = false;
            step();
          } else if (ConsumerProfile.hasFailed(result, ErrorCode.NOT_OWNER)) {
            quit();
          } else {
            clientProcess.rest(this::refresh);
          }
        });
  }

  /** After such a release it goes on to commit its last cursor, or to fetch from there. */
  private void commitHandled() {
    PollResult older = requireNonNull(handled);
    clientProcess.then(
        member.commit(member.token(), older, requireNonNull(last).revoking()),
        done -> {
          bill(older);
          owesCommit &= clientProcess.random.oneIn(2);
          step();
        },
        this::refresh);
  }

  private void bill(PollResult committed) {
    int ahead = requireNonNull(last).cursorRef().received() - committed.cursorRef().received();
    List<AppRecord> covered = unbilled.subList(0, Math.max(0, unbilled.size() - ahead));
    team.billed.addAll(covered);
    covered.clear();
  }

  private void refresh() {
    FencingToken old = member.token();
    clientProcess.then(
        member.heartbeat(),
        result -> {
          if (ConsumerProfile.hasFailed(result, ErrorCode.UNKNOWN_MEMBER)) {
            end();
          } else {
            if (member.token().isAfter(old)) {
              staleTokenClient.tryAll();
              staleTokenClient.lookAround();
            }
            clientProcess.rest(this::step);
          }
        });
  }

  /** A last commit races with the leave, and another follows it. */
  private void quit() {
    clientProcess.loop.schedule(clientProcess.random.micros(10, 20_000), staleTokenClient::tryAll);
    clientProcess.then(member.leave(), left -> end());
  }

  private void end() {
    staleTokenClient.tryAll();
    staleTokenClient.retire();
    clientProcess.rest(() -> rejoin.accept(last));
  }
}
