package dev.keel.broker.liveness;

import dev.keel.broker.liveness.gossip.GossipMessenger;

/**
 * Notices within a second that this broker hears no other, so that its gateways can send their
 * clients elsewhere. The {@link MinorityDetector} takes seconds, since it must be sure. A false
 * alarm here costs only some clients' move. It counts rounds, so a pause of this broker raises
 * none.
 */
public final class IsolationDetector {
  private static final int SILENT_ROUNDS = 4;

  private final RosterPeers rosterPeers;
  private final GossipMessenger gossipMessenger;
  private long messagesHeard;
  private int silentRounds;
  private volatile boolean isolated;

  public IsolationDetector(RosterPeers rosterPeers, GossipMessenger gossipMessenger) {
    this.rosterPeers = rosterPeers;
    this.gossipMessenger = gossipMessenger;
  }

  /** Any thread may ask. */
  public boolean isIsolated() {
    return isolated;
  }

  public void runRound() {
    long before = messagesHeard;
    messagesHeard = gossipMessenger.messagesHeard();
    silentRounds = messagesHeard == before ? Math.min(silentRounds + 1, SILENT_ROUNDS) : 0;
    isolated = silentRounds == SILENT_ROUNDS && rosterPeers.othersForHalf() > 0;
  }
}
