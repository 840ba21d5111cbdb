package dev.keel.broker.raft;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Deferred;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * This disk's part in one group. MicroRaft works as soon as a message or a timer asks it to. What
 * follows from that work, for the network and for the listener, is settled once, when the turn
 * ends.
 */
final class Replica<C, R> {
  private final Surroundings host;
  private final Roster roster;
  private final Codec<C> codec;
  private final RoleListener<C, R> listener;
  private final Deferred settling;
  private final Node node;
  private final Mailroom mailroom;
  private final Precedence precedence;
  private @Nullable LeaderHint announced;
  private @Nullable Reign<C, R> reign;

  Replica(
      Surroundings host,
      Recovery recovery,
      Codec<C> codec,
      StateMachine<C, R> machine,
      RoleListener<C, R> listener) {
    Unflushed unflushed = new Unflushed(host.ledgers(), host.clock());
    this.host = host;
    this.roster = recovery.roster();
    this.codec = codec;
    this.listener = listener;
    this.settling = new Deferred(host.loop(), this::settle);
    this.node = new Node(host, recovery, unflushed, new Applier<>(codec, machine), settling);
    this.mailroom = new Mailroom(host, roster.group(), unflushed, node);
    this.precedence = new Precedence(roster, host.clock(), node);
    node.start();
  }

  boolean hasPeer(DiskId disk) {
    return roster.hasPeer(disk);
  }

  void receive(DiskId from, Message message) {
    if (precedence.letsIn(from, message)) {
      mailroom.deliver(from, message);
    }
  }

  void suspect(DiskId peer) {
    if (reign != null) {
      reign.handback().suspect(peer);
    }
    node.suspect(peer);
  }

  void reachable(DiskId peer) {
    precedence.reachable(peer);
    node.reachable(peer);
  }

  void rewriteLedger() {
    node.rewriteLedger();
  }

  /** Says whether this replica has now begun to hand the group to its preferred leader. */
  boolean reviewHandback(boolean mayBegin) {
    if (reign == null || !reign.stands() || roster.isPreferred()) {
      return false;
    }
    settling.request();
    return reign.handback().review(mayBegin);
  }

  private void settle() {
    answerOrResign();
    announceLeader();
    if (reign == null && node.isEstablished()) {
      reign = new Reign<>(host, roster, node, codec, settling);
      listener.lead(reign);
    }
    if (reign != null) {
      reign.advance();
    }
    node.emptyOutbox(this::send);
  }

  private void answerOrResign() {
    Reign<C, R> current = reign;
    if (current != null) {
      current.answer();
      if (!current.stands()) {
        reign = null;
        current.end();
        listener.resign();
      }
    }
  }

  private void announceLeader() {
    LeaderHint leader = node.leader();
    if (!Objects.equals(leader, announced)) {
      announced = leader;
      if (leader != null) {
        precedence.leaderFound();
      }
      listener.leaderIs(leader);
    }
  }

  private void send(DiskId to, Message message) {
    if (precedence.letsOut(message)) {
      mailroom.send(to, message);
    }
  }
}
