package dev.keel.broker.liveness;

import dev.keel.common.Done;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Tells the whole roster something, and succeeds once a quorum has saved it. Any side of a
 * partition that goes on serving then has a broker that knows. The root's majority is not enough
 * for that, since it may be in a minority of the brokers.
 */
public final class QuorumSpread {
  private final RosterPeers rosterPeers;
  private final Failure tooFew;
  private final Callback<Done> done;
  private final Set<BrokerId> told = new HashSet<>();
  private int outstanding;
  private boolean over;

  private QuorumSpread(RosterPeers rosterPeers, int peers, Failure tooFew, Callback<Done> done) {
    this.rosterPeers = rosterPeers;
    this.outstanding = peers;
    this.tooFew = tooFew;
    this.done = done;
  }

  /** {@code tell} answers whether that peer has saved it. */
  public static void run(
      RosterPeers rosterPeers,
      BiConsumer<Broker, Consumer<Boolean>> tell,
      Failure tooFew,
      Callback<Done> done) {
    List<Broker> others = rosterPeers.others();
    var spread = new QuorumSpread(rosterPeers, others.size(), tooFew, done);
    spread.answerIfOver();
    others.forEach(peer -> tell.accept(peer, heard -> spread.note(peer, heard)));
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
      done.fail(tooFew);
    }
  }
}
