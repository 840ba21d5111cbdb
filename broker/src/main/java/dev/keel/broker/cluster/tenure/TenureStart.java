package dev.keel.broker.cluster.tenure;

import dev.keel.broker.identity.LocalTenure;
import dev.keel.broker.liveness.RosterPeers;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.result.Callback;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.Optional;

/**
 * Settles a starting broker's tenure and gossips it. If the last boot left its proof with a peer,
 * that peer is asked first, for as long as the broker could not serve anyway and a little longer.
 */
public final class TenureStart {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Brokers that are started together come up within about this of each other. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Loop loop;
  private final LocalTenure tenure;
  private final MemberList members;
  private final RosterPeers rosterPeers;
  private final ProofHandover handover;
  private boolean outOfPatience;

  public TenureStart(
      Loop loop,
      LocalTenure tenure,
      MemberList members,
      RosterPeers rosterPeers,
      ProofHandover handover) {
    this.loop = loop;
    this.tenure = tenure;
    this.members = members;
    this.rosterPeers = rosterPeers;
    this.handover = handover;
  }

  public void run() {
    Optional<BrokerId> holder = tenure.holder();
    rosterPeers.others().stream()
        .filter(peer -> holder.equals(Optional.of(peer.id())))
        .findFirst()
        .ifPresentOrElse(this::ask, this::settle);
  }

  /** From now on only the proof keeps the broker from serving. */
  public void beginCountdown() {
    loop.schedule(PATIENCE, () -> outOfPatience = true);
  }

  private void ask(Broker holder) {
    handover.fetch(
        holder,
        members.self().disk(),
        Callback.of(
            fetched -> {
              Mark.PROOF_FETCHED_FROM_PEER.reach();
              settle();
            },
            failure -> {
              if (outOfPatience || failure.code() == ErrorCode.CONFLICT) {
                settle();
              } else {
                loop.schedule(RETRY_DELAY, this::run);
              }
            }));
  }

  private void settle() {
    tenure.settle(members::serveIn);
  }
}
