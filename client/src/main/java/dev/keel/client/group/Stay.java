package dev.keel.client.group;

import dev.keel.client.read.Inbox;
import dev.keel.client.session.Session;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Holding;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.group.Token;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.GroupRequest.Leave;
import dev.keel.protocol.wire.Request.Heartbeat;
import org.jspecify.annotations.Nullable;

/**
 * One member, from its join until it leaves or loses its place. It keeps the inbox reading the keys
 * of its latest assignment.
 */
final class Stay {
  private final Session session;
  private final Heartbeats heartbeats;
  private final Inbox inbox;
  private final Seat seat;
  private final VnodeId vnode;
  private final Runnable onLost;
  private final Syncing syncing;
  private final Commits commits;
  private Assignment assignment;

  // What each delivery and heartbeat needs of the assignment, without a walk through it.
  private Cursor.Issuer issuer;
  private Heartbeat.Beat beat;
  private boolean revoking;

  /** The latest under which its streams were opened. */
  private Term followed;

  Stay(
      Session session,
      Heartbeats heartbeats,
      Inbox inbox,
      GroupName group,
      Assignment assignment,
      Runnable onLost) {
    this.session = session;
    this.heartbeats = heartbeats;
    this.inbox = inbox;
    this.seat = new Seat(group, assignment.member());
    this.assignment = assignment;
    this.issuer = Cursor.Issuer.of(seat, assignment.token().generation());
    this.beat = new Heartbeat.Beat(seat, assignment.token().generation());
    this.vnode = session.router().ring().ownerOf(group.value());
    this.revoking = assignment.isRevoking();
    this.followed = token().term();
    this.onLost = onLost;
    this.syncing =
        new Syncing(session, seat, assignment.token(), Callback.of(this::adopt, gone -> lose()));
    this.commits = new Commits(session, inbox, syncing, this);
  }

  void begin() {
    heartbeats.add(this);
    assignment.shares().forEach(share -> read(share, KeySet.NONE));
    commits.releaseIfDue();
  }

  void end() {
    syncing.stop();
    heartbeats.remove(this);
  }

  Seat seat() {
    return seat;
  }

  Assignment assignment() {
    return assignment;
  }

  VnodeId vnode() {
    return vnode;
  }

  Heartbeat.Beat beat() {
    return beat;
  }

  Cursor.Issuer issuer() {
    return issuer;
  }

  boolean isRevoking() {
    return revoking;
  }

  boolean isOwedACommit() {
    return revoking && commits.isOwed();
  }

  /**
   * A failover changes only the term, which is the vnode's. So the latest that the client has heard
   * of is worth a try, and spares a question. It is shown to nobody until it has been accepted.
   */
  Token token() {
    LeaderHint leader = lastLeader();
    Token given = assignment.token();
    return leader != null && leader.term().isAfter(given.term())
        ? new Token(leader.term(), given.generation())
        : given;
  }

  /** Opens its streams again if the term has changed, and says whether it has. */
  boolean followTerm() {
    Term latest = token().term();
    if (!latest.isAfter(followed)) {
      return false;
    }
    followed = latest;
    inbox.resume();
    return true;
  }

  void accepted(Token token) {
    if (token.term().isAfter(assignment.token().term())
        && token.generation().equals(assignment.token().generation())) {
      assignment = new Assignment(assignment.member(), token, assignment.shares());
      inbox.resume();
    }
  }

  @Nullable DiskId lastCoordinator() {
    LeaderHint leader = lastLeader();
    return leader == null ? null : leader.leader();
  }

  Commits commits() {
    return commits;
  }

  void sync() {
    syncing.request();
  }

  void recheckTopics() {
    syncing.recheckTopics();
  }

  void leave(Callback<Done> done) {
    session.call(
        new Leave(seat.group(), seat.member()),
        Callback.of(
            done::ok,
            failure ->
                done.complete(
                    failure.code() == ErrorCode.UNKNOWN_MEMBER
                        ? Result.ok(Done.DONE)
                        : Result.failed(failure))));
  }

  private @Nullable LeaderHint lastLeader() {
    return session.router().lastKnown(vnode);
  }

  /** An answer of an earlier term than has been {@link #accepted} since has nothing new in it. */
  private void adopt(Assignment answer) {
    Assignment old = assignment;
    Assignment next = old.token().isAfter(answer.token()) ? old : answer;
    assignment = next;
    issuer = Cursor.Issuer.of(seat, next.token().generation());
    beat = new Heartbeat.Beat(seat, next.token().generation());
    revoking = next.isRevoking();
    for (int i = 0; i < next.shares().size(); i++) {
      Assignment.Share was = old.shares().get(i);
      Assignment.Share now = next.shares().get(i);
      if (!now.topic().equals(was.topic())) {
        lose(); // The topic was made again, so this member's cursors are void.
        return;
      }
      if (!now.holding().equals(was.holding())) {
        read(now, now.holding().heldSince(old.token().generation()));
      }
    }
    inbox.resume();
    if (next.token().generation().isAfter(old.token().generation()) && commits.isOwed()) {
      inbox.interrupt();
    }
    commits.releaseIfDue();
  }

  /**
   * Keys that were {@code kept} go on from where they are, and new ones from the committed cursor.
   */
  private void read(Assignment.Share share, KeySet kept) {
    Holding holding = share.holding();
    Steps mine = kept.select(inbox.positions().getOrDefault(share.topic(), Steps.NONE));
    Steps gained = holding.keys().minus(kept).select(share.committed());
    inbox.read(
        holding.topic(), share.topic(), mine.max(gained), holding.keys().minus(holding.revoking()));
  }

  private void lose() {
    end();
    onLost.run();
  }
}
