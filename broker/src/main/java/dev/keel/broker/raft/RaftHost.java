package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.codec.MalformedException;
import dev.keel.runtime.Loop;
import dev.keel.storage.Ledgers;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Runs one disk's replicas of many Raft groups. It is made and used on the control loop, and is the
 * only user of its {@link Ledgers}.
 */
public final class RaftHost {
  /** Each handover pauses a group for an election, so only a few begin at each review. */
  private static final int HANDBACKS_AT_ONCE = 4;

  private final Surroundings host;
  private final DiskId self;
  private final Map<VnodeId, List<Bytes>> unclaimedLedgers;
  private final Map<VnodeId, Replica<?, ?>> replicas = new LinkedHashMap<>();

  public RaftHost(Loop control, DiskId self, Ledgers ledgers, RaftTransport transport) {
    this.host = new Surroundings(control, new AwakeClock(control), ledgers, transport);
    this.self = self;
    this.unclaimedLedgers = new HashMap<>(ledgers.takeRecovered());
    ledgers.onReplaceWanted(this::rewriteLedger);
    host.clock().schedule(Handback.REVIEW_MILLIS, this::reviewHandbacks);
  }

  /**
   * Starts this disk's replica of a group, from its ledger if it has one. A snapshot is restored
   * before this returns, and later entries are applied once a leader says that they are committed.
   *
   * @param foundingReplicas at least two, the same on each of them, with the preferred leader first
   */
  public <C, R> void start(
      VnodeId group,
      List<DiskId> foundingReplicas,
      Codec<C> commands,
      StateMachine<C, R> machine,
      RoleListener<C, R> listener) {
    check(!replicas.containsKey(group), "a group is started once");
    List<Bytes> ledger = unclaimedLedgers.remove(group);
    if (ledger == null || ledger.isEmpty()) {
      Roster roster = new Roster(group, self, foundingReplicas);
      ledger = List.of(LedgerRecord.CODEC.encode(new LedgerRecord.Founded(roster.replicas())));
      host.ledgers().replace(group, ledger);
    }
    Recovery recovery = new Recovery(group, self, ledger);
    replicas.put(group, new Replica<>(host, recovery, commands, machine, listener));
  }

  /** Takes a message from a peer. One that is malformed, or not for a group here, is ignored. */
  public void receive(DiskId from, VnodeId group, Bytes message) {
    Replica<?, ?> replica = replicas.get(group);
    if (replica != null && replica.hasPeer(from)) {
      decode(message).ifPresent(decoded -> replica.receive(from, decoded));
    }
  }

  /**
   * The peer's connection has closed or gone silent, so each group that it led holds an election.
   * If the other replicas still hear from it, they refuse, and nothing changes.
   */
  public void suspect(DiskId peer) {
    sharedWith(peer).forEach(replica -> replica.suspect(peer));
  }

  /** A connection to the peer is up, so whatever was waiting to try it again does so now. */
  public void reachable(DiskId peer) {
    sharedWith(peer).forEach(replica -> replica.reachable(peer));
  }

  private Stream<Replica<?, ?>> sharedWith(DiskId peer) {
    return replicas.values().stream().filter(replica -> replica.hasPeer(peer));
  }

  private void rewriteLedger(VnodeId group) {
    Replica<?, ?> replica = replicas.get(group);
    if (replica != null) {
      replica.rewriteLedger();
    } else if (unclaimedLedgers.containsKey(group)) {
      host.ledgers().replace(group, unclaimedLedgers.get(group));
    }
  }

  private void reviewHandbacks() {
    host.clock().schedule(Handback.REVIEW_MILLIS, this::reviewHandbacks);
    int begun = 0;
    for (Replica<?, ?> replica : replicas.values()) {
      if (replica.reviewHandback(begun < HANDBACKS_AT_ONCE)) {
        begun++;
      }
    }
  }

  private static Optional<Message> decode(Bytes message) {
    try {
      return Optional.of(Message.CODEC.decode(message));
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }
}
