package dev.keel.broker.liveness;

import dev.keel.broker.liveness.gossip.GossipMessenger;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells the whole roster of this broker's revocations, and succeeds once a quorum has them. Any
 * side of a partition that goes on serving then has a broker that knows. The root's majority is not
 * enough for that, since it may be in a minority of the brokers.
 */
public final class RevocationSpread {
  private static final Failure TOO_FEW =
      Failure.unknown(
          ErrorCode.UNAVAILABLE,
          "The revocation is recorded, but most brokers are out of reach, and may serve the token until they hear of it.");

  private final RosterPeers rosterPeers;
  private final Callback<Done> done;
  private final Set<BrokerId> told = new HashSet<>();
  private int outstanding;
  private boolean over;

  private RevocationSpread(RosterPeers rosterPeers, int peers, Callback<Done> done) {
    this.rosterPeers = rosterPeers;
    this.outstanding = peers;
    this.done = done;
  }

  public static void run(RosterPeers rosterPeers, GossipMessenger messenger, Callback<Done> done) {
    List<Broker> others = rosterPeers.others();
    var spread = new RevocationSpread(rosterPeers, others.size(), done);
    spread.answerIfOver();
    others.forEach(peer -> messenger.tellRevocations(peer, heard -> spread.note(peer, heard)));
  }

  private void note(Broker peer, boolean heard) {
    outstanding--;
    if (heard) {
      told.add(peer.id());
    }
    answerIfOver();
  }

  private void answerIfOver() {
    if (!over && rosterPeers.isQuorum(told)) {
      over = true;
      done.ok(Done.DONE);
    } else if (!over && outstanding == 0) {
      over = true;
      done.fail(TOO_FEW);
    }
  }
}
