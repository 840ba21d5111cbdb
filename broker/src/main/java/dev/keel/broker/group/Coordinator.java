package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.Groups;
import dev.keel.broker.group.state.Reading;
import dev.keel.broker.raft.Leadership;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Claim;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Holding;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.group.Token;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.GroupRequest.CheckCoverage;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.protocol.wire.GroupRequest.DeleteGroup;
import dev.keel.protocol.wire.GroupRequest.DescribeGroup;
import dev.keel.protocol.wire.GroupRequest.Join;
import dev.keel.protocol.wire.GroupRequest.Leave;
import dev.keel.protocol.wire.GroupRequest.ReportLag;
import dev.keel.protocol.wire.GroupRequest.Sync;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.protocol.wire.VnodeRequest.Confirm;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import dev.keel.runtime.rpc.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Coordinates a vnode's groups for one term. */
public final class Coordinator {
  private static final Duration USE_REPORT_PERIOD = Duration.ofSeconds(10);

  private final LeaderHint self;
  private final BrokerId brokerName;
  private final Leadership<GroupCommand, Done> leadership;
  private final Term term;
  private final Groups groups;
  private final Attendance attendance;
  private final Pacer pacer;
  private final Silences silences;
  private final GroupWriter writer;
  private final Rebalances rebalances;
  private final Layouts layouts;
  private final Revocations revocations;
  private final Commits commits;
  private final List<Timer> timers;

  public Coordinator(
      Loop loop,
      LeaderHint self,
      BrokerId brokerName,
      Leadership<GroupCommand, Done> leadership,
      Groups groups,
      Router router,
      Pacer pacer,
      BooleanSupplier inMinority) {
    this.self = self;
    this.brokerName = brokerName;
    this.leadership = leadership;
    this.term = leadership.term();
    this.groups = groups;
    this.attendance = new Attendance(loop, groups);
    this.pacer = pacer;
    this.writer = new GroupWriter(leadership, groups, attendance, inMinority);
    this.silences = new Silences(groups.silences(), attendance, writer);
    this.rebalances = new Rebalances(loop, groups, writer);
    this.layouts = new Layouts(router, groups, rebalances);
    this.revocations = new Revocations(leadership, new Summons(loop, router), groups);
    this.commits = new Commits(loop, term, groups, writer, revocations, rebalances);
    Expiries expiries = new Expiries(attendance, revocations, rebalances);
    this.timers =
        List.of(
            loop.every(
                SessionTicks.TICK,
                () -> {
                  // Time in a minority does not count against members, who may be on the other
                  // side.
                  if (!inMinority.getAsBoolean()) {
                    expiries.tick();
                    silences.review();
                    rebalances.resume();
                  }
                }),
            loop.every(USE_REPORT_PERIOD, layouts::reportUse));
  }

  /** The last leader did not fail, and has told the members where to go. */
  public void afterHandover() {
    attendance.afterHandover();
  }

  public void revokeEarlierTerms() {
    revocations.sweep();
  }

  /** A member that reads by permit would not find out until its next commit or heartbeat. */
  public void resign(@Nullable LeaderHint successor) {
    timers.forEach(Timer::cancel);
    pacer.release();
    revocations.resign();
    rebalances.resign();
    attendance.resign(successor);
  }

  /**
   * A request waits for a quorum round, even if it will write. So a leader that has been deposed
   * finds out before it proposes, and can refuse for certain. {@link Commits} has the one
   * exception.
   *
   * @param reply carries later notices to the client
   */
  public void handle(GroupRequest<?> request, Consumer<Notice> reply, Callback<?> done) {
    switch (request) {
      case Commit commit -> {
        Seat seat = new Seat(commit.group(), commit.member());
        long since = attendance.hearCommit(seat, reply);
        // Another member is waiting for the keys that this one must commit and release.
        pacer.admit(
            attendance.isAskedToRelease(seat) ? 0 : since,
            () -> silences.strikeOff(seat, done, () -> commit(commit, reply, done)));
      }
      case Sync sync -> {
        Seat seat = new Seat(sync.group(), sync.member());
        attendance.hear(seat, reply);
        silences.strikeOff(seat, done, () -> serveWhenClear(sync, reply, done));
      }
      // A leave shows no token, and others should not wait on the topics for its keys. But it stays
      // behind a commit that waits for company, or for a silence to be struck off.
      case Leave leave -> {
        pacer.release();
        silences.strikeOff(
            new Seat(leave.group(), leave.member()),
            done,
            () -> leadership.confirm(done.after(stands -> serve(leave, reply, done))));
      }
      default -> serveWhenClear(request, reply, done);
    }
  }

  private void serveWhenClear(GroupRequest<?> request, Consumer<Notice> reply, Callback<?> done) {
    revocations.confirmAndClear(request.group(), done.after(clear -> serve(request, reply, done)));
  }

  private void serve(GroupRequest<?> request, Consumer<Notice> reply, Callback<?> done) {
    switch (request) {
      case Join join -> join(join, reply, join.replyTo(done));
      case Sync sync -> sync(sync, reply, sync.replyTo(done));
      case Commit commit -> commits.take(commit, commit.replyTo(done));
      case Leave leave -> leave(leave, leave.replyTo(done));
      case ReportLag lag ->
          lag.replyTo(done)
              .complete(groups.find(lag.group()).map(group -> noteLag(group, lag.topic())));
      case DescribeGroup describe ->
          describe.replyTo(done).complete(groups.find(describe.group()).map(this::describe));
      case CheckCoverage check ->
          check
              .replyTo(done)
              .ok(new CheckCoverage.Answer(groups.coverageOf(check.group(), check.cursor())));
      case DeleteGroup delete -> delete(delete, delete.replyTo(done));
    }
  }

  /** Judges claims by the state as of a quorum round that begins now. */
  public void confirm(List<Claim> claims, Callback<Confirm.Verdicts> done) {
    leadership.confirm(
        done.after(
            stands -> {
              Map<Integer, Failure> refusals = new LinkedHashMap<>();
              List<Integer> withoutPermit = new ArrayList<>();
              for (int i = 0; i < claims.size(); i++) {
                Claim claim = claims.get(i);
                switch (groups
                    .findAsMember(claim.seat().group())
                    .then(group -> judge(group, claim))) {
                  case Result.Failed<Boolean>(var refusal) ->
                      refusals.put(i, refusal.givenBy(self));
                  case Result.Ok<Boolean>(var permitted) when !permitted -> withoutPermit.add(i);
                  case Result.Ok<Boolean> permitted -> {}
                }
              }
              done.ok(new Confirm.Verdicts(refusals, withoutPermit));
            }));
  }

  /** Takes a heartbeat, and gives null unless the member seems to be up to date. */
  public @Nullable Renewal hear(Heartbeat.Beat beat, Consumer<Notice> reply) {
    return attendance.hear(beat, reply);
  }

  /**
   * Refuses a claim, or says whether it earns a permit. One for a range that the group has not
   * heard of does not, since it is by such claims that a split comes to be noticed.
   */
  private Result<Boolean> judge(Group group, Claim claim) {
    return group
        .member(claim.seat().member(), claim.token(), term)
        .then(
            member -> {
              if (!revocations.isClear(group)) {
                revocations.begin(group);
                return Result.refused(ErrorCode.UNAVAILABLE, "The group is changing hands.");
              }
              Reading reading = group.reading(claim.topic());
              Holding holding = reading == null ? null : member.holding(reading.topic());
              KeyRange active = claim.active();
              boolean known =
                  reading != null && active != null && reading.layout().ranges().contains(active);
              if (reading != null && active != null && !known) {
                layouts.refresh(group, reading.topic(), false);
              }
              // An active range is served only to a member that holds all of it.
              boolean allowed =
                  holding != null
                      && holding.holdsAll(claim.keys())
                      && (active == null || holding.holdsAll(KeySet.of(active)));
              if (allowed && known) {
                revocations.notePermit(group);
              }
              return allowed
                  ? Result.ok(known)
                  : Result.refused(
                      ErrorCode.NOT_OWNER, "The member does not hold all of those keys.");
            });
  }

  private void join(Join request, Consumer<Notice> reply, Callback<Assignment> done) {
    Callback<Done> cleared =
        Callback.of(
            clear -> {
              Optional<Member> member =
                  groups.find(request.group()) instanceof Result.Ok<Group>(var group)
                      ? group.memberWithNonce(request.nonce())
                      : Optional.empty();
              member.ifPresentOrElse(
                  found -> assignment(new Seat(request.group(), found.id()), reply, done),
                  () ->
                      done.fail(
                          Failure.unknown(
                              ErrorCode.UNAVAILABLE,
                              "The member was removed as soon as it had joined.")));
            },
            failure -> done.fail(failure.withOutcome(Outcome.UNKNOWN)));
    Callback<Done> admitted = done.after(applied -> revocations.clear(request.group(), cleared));
    layouts.lookUp(
        request,
        done.after(
            topics ->
                admit(request.group(), GroupChange.Admit.of(request.nonce(), topics), admitted)));
  }

  private void admit(GroupName name, GroupChange.Admit admit, Callback<Done> done) {
    rebalances.add(
        name, admit, done.after(applied -> done.complete(groups.outcomeOf(name, admit))));
  }

  private void leave(Leave request, Callback<Done> done) {
    var removal = new GroupChange.Remove(request.member());
    done.<Member>after(member -> rebalances.add(request.group(), removal, done))
        .complete(
            groups.findAsMember(request.group()).then(group -> group.member(request.member())));
  }

  private void sync(Sync request, Consumer<Notice> reply, Callback<Assignment> done) {
    Seat seat = new Seat(request.group(), request.member());
    if (request.recheck()
        && groups.find(seat.group()) instanceof Result.Ok<Group>(var group)
        && group.member(seat.member()) instanceof Result.Ok<Member>(var member)) {
      layouts.refreshAll(
          group,
          member,
          () ->
              revocations.confirmAndClear(
                  seat.group(), done.after(clear -> assignment(seat, reply, done))));
    } else {
      assignment(seat, reply, done);
    }
  }

  private void assignment(Seat seat, Consumer<Notice> reply, Callback<Assignment> done) {
    attendance.hear(seat, reply);
    done.complete(
        groups
            .findAsMember(seat.group())
            .then(
                group ->
                    group.member(seat.member()).map(member -> group.assignment(member, term))));
  }

  private void commit(Commit request, Consumer<Notice> reply, Callback<?> done) {
    if (!commits.takeUnconfirmed(request, request.replyTo(done))) {
      serveWhenClear(request, reply, done);
    }
  }

  /**
   * The group must be idle now, while it is clear. If its last member's leave were still on its way
   * into the log, the group would go with its permits unrevoked, and the list of its topics with
   * it.
   */
  private void delete(DeleteGroup request, Callback<Done> done) {
    if (groups.find(request.group()) instanceof Result.Ok<Group>(var group)) {
      var command = new GroupCommand.Dissolve(request.group(), request.generation());
      done.<Done>after(idle -> writer.write(command, done))
          .complete(group.idleSince(request.generation()));
    } else {
      done.ok(Done.DONE);
    }
  }

  private Done noteLag(Group group, TopicName topic) {
    if (group.subscribersOf(topic) > 1) {
      layouts.refresh(group, topic, true);
    }
    return Done.DONE;
  }

  private GroupDescription describe(Group group) {
    List<GroupDescription.Committed> topics =
        group.readings().stream()
            .map(
                reading ->
                    new GroupDescription.Committed(
                        reading.topic(), reading.layout().id(), reading.committed()))
            .toList();
    return new GroupDescription(
        group.name(),
        self.leader(),
        new Token(term, group.generation()),
        group.members(),
        topics,
        brokerName);
  }
}
