package dev.keel.broker.cluster.tenure;

import dev.keel.broker.identity.GivenUpDisks;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles a starting broker's tenure and gossips it. If the last boot left its proof with a peer,
 * that peer is asked first, for as long as the broker could not serve anyway and a little longer.
 * With another broker away too, a new tenure could not be admitted without an operator, so the
 * start is more patient.
 */
public final class TenureStart {
  private static final Logger LOG = LoggerFactory.getLogger(TenureStart.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Brokers that are started together come up within about this of each other. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** For brokers that are started one by one. */
  private static final Duration LONGEST_PATIENCE = Duration.ofMinutes(1);

  private final Loop loop;
  private final LocalTenure tenure;
  private final MemberList members;
  private final RosterPeers rosterPeers;
  private final ProofHandover handover;
  private final GivenUpDisks givenUp;
  private final Runnable onOverdueChange;
  private boolean isDue;
  private boolean outOfPatience;
  private boolean isOverdue;

  public TenureStart(
      Loop loop,
      LocalTenure tenure,
      MemberList members,
      RosterPeers rosterPeers,
      ProofHandover handover,
      GivenUpDisks givenUp,
      Runnable onOverdueChange) {
    this.loop = loop;
    this.tenure = tenure;
    this.members = members;
    this.rosterPeers = rosterPeers;
    this.handover = handover;
    this.givenUp = givenUp;
    this.onOverdueChange = onOverdueChange;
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
    loop.schedule(PATIENCE, () -> isDue = true);
    loop.schedule(LONGEST_PATIENCE, () -> outOfPatience = true);
  }

  /** Whether the broker is in its longer wait, and so should be given no work. */
  public boolean isOverdue() {
    return isOverdue;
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
              if (failure.code() == ErrorCode.CONFLICT || (isDue && !isWorthWaitingFor(holder))) {
                settle();
              } else {
                if (isDue && !isOverdue) {
                  LOG.warn(
                      "This broker waits up to a minute for broker {}, which has its continuity proof. Start that one.",
                      holder.id());
                  setOverdue(true);
                }
                loop.schedule(RETRY_DELAY, this::run);
              }
            }));
  }

  private boolean isWorthWaitingFor(Broker holder) {
    return !outOfPatience
        && !givenUp.contains(holder.disk())
        && rosterPeers.others().stream()
            .anyMatch(
                peer ->
                    !peer.id().equals(holder.id())
                        && !members.isUp(peer.disk())
                        && !givenUp.contains(peer.disk()));
  }

  private void setOverdue(boolean now) {
    if (isOverdue != now) {
      isOverdue = now;
      onOverdueChange.run();
    }
  }

  private void settle() {
    setOverdue(false);
    tenure.settle(members::serveIn);
  }
}
