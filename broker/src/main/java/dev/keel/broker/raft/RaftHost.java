package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Lineup;
import dev.keel.protocol.cluster.Move;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.codec.MalformedException;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Loop;
import dev.keel.storage.Ledgers;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one disk's replicas of many Raft groups. It is made and used on the control loop, and is the
 * only user of its {@link Ledgers}.
 */
public final class RaftHost {
  /**
   * Each handover pauses a group for an election, so only a few unhurried ones begin together. They
   * start with one, since the heir may be a process that has never led.
   */
  private static final int HANDOVERS_AT_ONCE = 4;

  private final Surroundings host;
  private final DiskId self;
  private final Map<VnodeId, List<Bytes>> unclaimedLedgers;
  private final Map<VnodeId, Replica<?, ?>> replicas = new LinkedHashMap<>();
  private int handoversBegun;

  /** {@code isFit} says whether a disk's broker should lead, this one's included. */
  public RaftHost(
      Loop control,
      DiskId self,
      Ledgers ledgers,
      RaftTransport transport,
      Predicate<DiskId> isFit,
      Predicate<DiskId> isStrained) {
    this.host =
        new Surroundings(control, new AwakeClock(control), ledgers, transport, isFit, isStrained);
    this.self = self;
    this.unclaimedLedgers = new HashMap<>(ledgers.takeRecovered());
    ledgers.onReplaceWanted(this::rewriteLedger);
    host.clock().schedule(Followers.REVIEW_MILLIS, this::review);
  }

  /**
   * Takes in a group's latest lineup, which must be on disk already. If this disk's tenure has
   * ended, its replica is stopped and its ledger deleted.
   *
   * @return whether the lineup gives this disk a replica that is yet to be {@link #start started}
   */
  public boolean update(VnodeId group, Lineup lineup) {
    Optional<Tenure> tenure = lineup.tenureOf(self);
    Replica<?, ?> replica = replicas.get(group);
    if (replica != null && tenure.equals(Optional.of(replica.roster().self()))) {
      replica.roster().update(lineup);
      return false;
    }
    if (replica != null) {
      replicas.remove(group);
      replica.stop();
      host.ledgers().replace(group, List.of());
    } else if (tenure.isEmpty() && unclaimedLedgers.remove(group) != null) {
      host.ledgers().replace(group, List.of());
    }
    return tenure.isPresent();
  }

  /**
   * Starts this disk's replica of a group, from its ledger if it has one of this tenure. A snapshot
   * is restored before this returns, and later entries are applied once they are known to be
   * committed.
   */
  public <C, R> void start(
      VnodeId group,
      Lineup lineup,
      Codec<C> commands,
      StateMachine<C, R> machine,
      RoleListener<C, R> listener) {
    check(!replicas.containsKey(group), "a group is started once");
    Roster roster = new Roster(group, lineup.tenureOf(self).orElseThrow(), lineup, host.isFit());
    Bytes opening = LedgerRecord.CODEC.encode(new LedgerRecord.Opened(roster.self()));
    List<Bytes> ledger = unclaimedLedgers.remove(group);
    if (ledger == null || ledger.isEmpty() || !ledger.getFirst().equals(opening)) {
      ledger = List.of(opening);
      host.ledgers().replace(group, ledger);
    }
    Recovery recovery = new Recovery(roster, ledger);
    replicas.put(group, new Replica<>(host, recovery, commands, machine, listener));
  }

  /** Another broker that leads the group or is about to, as far as the replica here knows. */
  public @Nullable LeaderHint likelyLeaderOf(VnodeId group) {
    Replica<?, ?> replica = replicas.get(group);
    return replica == null ? null : replica.likelyLeader();
  }

  public boolean hosts(VnodeId group) {
    return replicas.containsKey(group);
  }

  /**
   * Has a group that is led here carry out a move, and says how far it has come. Asking again is
   * harmless. Moves come from committed maps, and each only after the last has ended.
   */
  public Result<Move.Stage> order(VnodeId group, Move move) {
    return reignOf(group)
        .map(reign -> Result.ok(reign.order(move)))
        .orElse(Result.failed(Failure.notLeader(null)));
  }

  /**
   * Answers, for a group that is led here, whether every voter is caught up and has been heard from
   * since this call. It confirms the term too.
   */
  public void callRoll(VnodeId group, Callback<Boolean> done) {
    reignOf(group)
        .ifPresentOrElse(reign -> reign.callRoll(done), () -> done.fail(Failure.notLeader(null)));
  }

  /** Takes a message from a peer. One that is malformed, or not for a replica here, is ignored. */
  public void receive(DiskId from, VnodeId group, Bytes message) {
    Replica<?, ?> replica = replicas.get(group);
    if (replica != null) {
      decode(message).ifPresent(envelope -> replica.receive(from, envelope));
    }
  }

  /**
   * The peer's connection has closed or gone silent, so each group that it led holds an election.
   * If the other replicas still hear from it, they refuse, and nothing changes.
   */
  public void suspect(DiskId peer) {
    replicas.values().forEach(replica -> replica.suspect(peer));
  }

  /** A connection to the peer is up, so whatever was waiting to try it again does so now. */
  public void reachable(DiskId peer) {
    replicas.values().forEach(replica -> replica.reachable(peer));
  }

  private Optional<Reign<?, ?>> reignOf(VnodeId group) {
    return Optional.ofNullable(replicas.get(group)).flatMap(Replica::reign);
  }

  private void rewriteLedger(VnodeId group) {
    Replica<?, ?> replica = replicas.get(group);
    if (replica != null) {
      replica.rewriteLedger();
    } else if (unclaimedLedgers.containsKey(group)) {
      host.ledgers().replace(group, unclaimedLedgers.get(group));
    }
  }

  private void review() {
    host.clock().schedule(Followers.REVIEW_MILLIS, this::review);
    int allowed = Math.min(handoversBegun + 1, HANDOVERS_AT_ONCE);
    handoversBegun = 0;
    for (Replica<?, ?> replica : replicas.values()) {
      if (replica.review(handoversBegun < allowed)) {
        handoversBegun++;
      }
    }
  }

  private static Optional<Envelope> decode(Bytes message) {
    try {
      return Optional.of(Envelope.CODEC.decode(message));
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }
}
