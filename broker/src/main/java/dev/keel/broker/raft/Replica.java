package dev.keel.broker.raft;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Deferred;
import java.util.Objects;
import java.util.Optional;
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
  private final Reminders reminders;
  private @Nullable LeaderHint announced;
  private @Nullable Reign<C, R> reign;
  private boolean stopped;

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
    this.mailroom = new Mailroom(host, roster, unflushed, node);
    this.precedence = new Precedence(roster, host.clock(), node);
    this.reminders = new Reminders(host.clock());
    node.start();
  }

  @Nullable LeaderHint likelyLeader() {
    return node.likelyLeader();
  }

  Roster roster() {
    return roster;
  }

  /** Its term of office, if it is in one. */
  Optional<Reign<C, R>> reign() {
    return Optional.ofNullable(reign).filter(Reign::stands);
  }

  /** What was meant for another tenure of this disk, or comes from one that is over, is ignored. */
  void receive(DiskId sender, Envelope envelope) {
    Tenure from = new Tenure(sender, envelope.fromSince());
    if (envelope.toSince() == roster.self().since()
        && !roster.lineup().isOver(from)
        && precedence.letsIn(from, envelope.message())) {
      if (reign != null) {
        reign.heard(from, envelope.message());
      }
      mailroom.deliver(from, envelope.message());
    }
  }

  void suspect(DiskId peer) {
    if (reign != null) {
      reign.suspect(peer);
    }
    node.suspect(peer);
  }

  void reachable(DiskId peer) {
    node.members()
        .on(peer)
        .filter(member -> !member.equals(roster.self()))
        .ifPresent(
            member -> {
              precedence.reachable(member);
              node.reachable(member);
            });
  }

  void stop() {
    stopped = true;
    node.stop();
    resign();
    listener.leaderIs(null);
  }

  void rewriteLedger() {
    node.rewriteLedger();
  }

  /** Says whether this replica has now begun an unhurried handover. */
  boolean review(boolean mayBegin) {
    if (reign == null || !reign.stands() || !reign.review(mayBegin)) {
      return false;
    }
    settling.request();
    return true;
  }

  private void settle() {
    if (stopped) {
      return;
    }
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
        resign();
      }
    }
  }

  private void resign() {
    Reign<C, R> current = reign;
    if (current != null) {
      reign = null;
      current.end();
      listener.resign();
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

  private void send(Tenure to, Message message) {
    if (precedence.letsOut(message) && reminders.letsOut(to, message)) {
      mailroom.send(to, message);
    }
  }
}
