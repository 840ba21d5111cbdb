package dev.keel.client.internal.group;

import dev.keel.client.internal.read.PollDispatcher;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.GroupRequest.Leave;
import dev.keel.protocol.wire.Request.Heartbeat;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One member's session in a group, from its join until it leaves or expires. It keeps the {@link
 * PollDispatcher} reading the keys of the latest assignment.
 */
final class MemberSession {
  /**
   * How long an answered call shows that the session lives, from when it was sent. It is less than
   * the session timeout, since a new coordinator may take a heartbeat to be up to a period older.
   */
  private static final long CONFIRMED_NANOS =
      Member.SESSION_TIMEOUT.minus(Member.HEARTBEAT_PERIOD).toNanos();

  private final ClientSession session;
  private final Heartbeats heartbeats;
  private final PollDispatcher dispatcher;
  private final MemberRef memberRef;
  private final long groupHash;
  private final Runnable onExpired;
  private final Runnable beforeHeartbeat;
  private final AssignmentSync assignmentSync;
  private final MemberCommits commits;
  private Assignment assignment;

  // What each delivery needs of the assignment, without a walk through it.
  private DecodedCursor.Issuer issuer;
  private boolean revoking;

  private long confirmedNanos;

  /** The same moment by the time of day, which alone runs on while a machine is suspended. */
  private long confirmedMillis;

  private boolean fetching;

  /** The latest term under which the member's streams were opened. */
  private Term streamTerm;

  MemberSession(
      ClientSession session,
      Heartbeats heartbeats,
      PollDispatcher dispatcher,
      GroupName group,
      Assignment assignment,
      Runnable onExpired,
      Runnable beforeHeartbeat) {
    this.session = session;
    this.heartbeats = heartbeats;
    this.dispatcher = dispatcher;
    this.memberRef = new MemberRef(group, assignment.member());
    this.assignment = assignment;
    this.issuer = DecodedCursor.Issuer.of(memberRef, assignment.token().generation());
    this.groupHash = Ring.hashOf(group.value());
    this.revoking = assignment.isRevoking();
    this.streamTerm = token().term();
    this.onExpired = onExpired;
    this.beforeHeartbeat = beforeHeartbeat;
    this.assignmentSync =
        new AssignmentSync(
            session,
            memberRef,
            assignment.token(),
            Callback.of(this::applyAssignment, this::syncRefused),
            this::confirm);
    this.commits = new MemberCommits(session, dispatcher, assignmentSync, this);
  }

  void begin(long joinSentNanos) {
    setConfirmed(joinSentNanos);
    checkVnode(assignment);
    heartbeats.add(this);
    if (!isConfirmed()) {
      sync();
    }
    assignment.topics().forEach(share -> read(share, KeySet.NONE));
    commits.releaseIfDue();
  }

  void end() {
    assignmentSync.stop();
    heartbeats.remove(this);
  }

  /** May end the session. */
  void beforeHeartbeat() {
    beforeHeartbeat.run();
  }

  MemberRef memberRef() {
    return memberRef;
  }

  Assignment assignment() {
    return assignment;
  }

  VnodeId vnode() {
    return session.vnodeOf(groupHash);
  }

  /** Whether the member can be sure that its keys have not passed to another. */
  boolean isConfirmed() {
    return session.loop().nanoTime() - confirmedNanos < CONFIRMED_NANOS
        && session.loop().wallMillis() - confirmedMillis < CONFIRMED_NANOS / 1_000_000;
  }

  /** The coordinator has answered a call of this member that was sent at that time. */
  void confirm(long sentNanos) {
    boolean was = isConfirmed();
    if (sentNanos - confirmedNanos > 0) {
      setConfirmed(sentNanos);
    }
    if (!isConfirmed()) {
      sync();
    } else if (!was) {
      dispatcher.recheckPoll();
    }
  }

  void notePoll() {
    fetching = true;
  }

  Heartbeat.Beat nextBeat() {
    var beat = new Heartbeat.Beat(memberRef, issuer.generation(), fetching);
    fetching = dispatcher.isPolled();
    return beat;
  }

  DecodedCursor.Issuer issuer() {
    return issuer;
  }

  boolean isRevoking() {
    return revoking;
  }

  boolean mustCommitToRelease() {
    return revoking && commits.hasUncommittedRevokedRecords();
  }

  /**
   * A failover changes only the term, which is the vnode's. So the member tries the latest term
   * that the client knows, and saves a sync. The assignment shows that term only once the
   * coordinator has accepted it.
   */
  FencingToken token() {
    LeaderHint leader = lastLeader();
    FencingToken given = assignment.token();
    return leader != null && leader.term().isAfter(given.term())
        ? new FencingToken(leader.term(), given.generation())
        : given;
  }

  /** Reopens the member's streams if the term has changed, and says whether it has. */
  boolean followTerm() {
    Term latest = token().term();
    if (latest.equals(streamTerm)) {
      return false;
    }
    streamTerm = latest;
    dispatcher.resume();
    return true;
  }

  void accepted(FencingToken token) {
    if (token.term().isAfter(assignment.token().term())
        && token.generation().equals(assignment.token().generation())) {
      assignment = new Assignment(assignment.member(), token, assignment.topics());
      dispatcher.resume();
    }
  }

  @Nullable DiskId lastCoordinator() {
    LeaderHint leader = lastLeader();
    return leader == null ? null : leader.leader();
  }

  MemberCommits commits() {
    return commits;
  }

  void sync() {
    assignmentSync.request();
  }

  void recheckTopics() {
    assignmentSync.recheckTopics();
  }

  void leave(Callback<Done> done) {
    session.call(
        new Leave(memberRef.group(), memberRef.member()),
        Callback.of(
            done::ok,
            failure ->
                done.complete(
                    failure.code() == ErrorCode.UNKNOWN_MEMBER
                        ? Result.ok(Done.DONE)
                        : Result.failed(failure))));
  }

  private void setConfirmed(long nanos) {
    confirmedNanos = nanos;
    confirmedMillis = session.loop().wallMillis() - (session.loop().nanoTime() - nanos) / 1_000_000;
  }

  private @Nullable LeaderHint lastLeader() {
    return session.router().lastKnown(vnode());
  }

  /**
   * A broker that leads both halves of a split vnode answers for either, with no redirect. Then
   * only the answer's term shows that this client is following the terms of the wrong vnode.
   */
  private void checkVnode(Assignment answer) {
    LeaderHint leader = lastLeader();
    if (leader != null && !leader.term().equals(answer.token().term())) {
      session.recheckVnode(groupHash, leader.leader());
    }
  }

  /** An answer of an earlier term than has been {@link #accepted} since has nothing new in it. */
  private void applyAssignment(Assignment answer) {
    checkVnode(answer);
    Assignment old = assignment;
    Mark.MEMBER_IGNORES_A_LATE_ASSIGNMENT.reachIf(old.token().isAfter(answer.token()));
    Assignment next = old.token().isAfter(answer.token()) ? old : answer;
    if (hasRecreatedTopic(next)) {
      // This member's cursors are void. A commit that is still being routed must keep the old
      // token,
      // so that it is refused as stale and then fails as that of an ended session.
      expire();
      return;
    }
    assignment = next;
    issuer = DecodedCursor.Issuer.of(memberRef, next.token().generation());
    revoking = next.isRevoking();
    for (int i = 0; i < next.topics().size(); i++) {
      Assignment.TopicAssignment was = old.topics().get(i);
      Assignment.TopicAssignment now = next.topics().get(i);
      if (!now.ownedKeys().equals(was.ownedKeys())) {
        read(now, now.ownedKeys().heldSince(old.token().generation()));
      }
    }
    dispatcher.resume();
    if (next.token().generation().isAfter(old.token().generation())
        && commits.hasUncommittedRevokedRecords()) {
      dispatcher.interrupt();
    }
    commits.releaseIfDue();
  }

  private boolean hasRecreatedTopic(Assignment next) {
    return IntStream.range(0, next.topics().size())
        .anyMatch(i -> !next.topics().get(i).topic().equals(assignment.topics().get(i).topic()));
  }

  /**
   * Keys that were {@code kept} go on from where they are, and new ones from the committed cursor.
   * So do kept keys with no position here: the coordinator has lost their release.
   */
  private void read(Assignment.TopicAssignment share, KeySet kept) {
    OwnedKeys holding = share.ownedKeys();
    StepFunction mine =
        kept.select(dispatcher.positions().getOrDefault(share.topic(), StepFunction.NONE));
    StepFunction gained = holding.keys().minus(new KeySet(mine)).select(share.committed());
    dispatcher.read(
        holding.topic(), share.topic(), mine.max(gained), holding.keys().minus(holding.revoking()));
  }

  /** A member that owns no keys has no stream whose end would tell it of a revoked token. */
  private void syncRefused(Failure failure) {
    if (failure.isAccessDenied()) {
      dispatcher.report(failure);
    } else {
      expire();
    }
  }

  private void expire() {
    end();
    onExpired.run();
  }
}
