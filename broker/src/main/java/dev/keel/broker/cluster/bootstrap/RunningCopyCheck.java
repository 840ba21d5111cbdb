package dev.keel.broker.cluster.bootstrap;

import dev.keel.broker.liveness.RosterPeers;
import dev.keel.broker.liveness.gossip.GossipMessenger;
import dev.keel.broker.liveness.gossip.TimedCalls;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a disk to one live boot. Before a starting broker gossips, it looks whether its own disk is
 * still running where the roster has it, as it is if this directory is a snapshot or a clone.
 */
public final class RunningCopyCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int HELPERS = 3;

  private final Loop loop;
  private final Broker self;
  private final RosterPeers rosterPeers;
  private final GossipMessenger gossipMessenger;
  private final TimedCalls calls;
  private boolean passed;

  public RunningCopyCheck(
      Loop loop,
      Broker self,
      RosterPeers rosterPeers,
      GossipMessenger gossipMessenger,
      TimedCalls calls) {
    this.loop = loop;
    this.self = self;
    this.rosterPeers = rosterPeers;
    this.gossipMessenger = gossipMessenger;
    this.calls = calls;
  }

  /** Until then the broker must answer no ping, or it would find itself. */
  public boolean hasPassed() {
    return passed;
  }

  /**
   * Fails if the disk is running elsewhere.
   *
   * @param map the one that the start found on the disk
   */
  public void run(@Nullable ClusterMap map, Callback<Done> done) {
    Broker entry = map == null ? null : map.broker(self.disk()).orElse(null);
    if (entry == null) {
      pass(done);
      return;
    }
    gossipMessenger.findOtherProcess(
        entry,
        TIMEOUT,
        running -> {
          if (running) {
            done.fail(runningAt(entry));
          } else if (entry.address().equals(self.address())) {
            pass(done);
          } else {
            askOthers(entry, done);
          }
        });
  }

  /** This host may reach the other brokers, though not the original. */
  private void askOthers(Broker entry, Callback<Done> done) {
    List<Broker> helpers = new ArrayList<>(rosterPeers.others());
    Collections.shuffle(helpers, loop.random());
    Gather.<Broker, ClusterRequest.Probed>each(
        helpers.stream().limit(HELPERS).toList(),
        (helper, answer) ->
            calls.call(helper.address(), new ClusterRequest.Probe(entry), TIMEOUT, answer),
        answers -> {
          if (answers.contains(Result.ok(new ClusterRequest.Probed(true)))) {
            done.fail(runningAt(entry));
          } else {
            pass(done);
          }
        });
  }

  private void pass(Callback<Done> done) {
    passed = true;
    done.ok(Done.DONE);
  }

  private static Failure runningAt(Broker entry) {
    return Failure.refused(
        ErrorCode.CONFLICT,
        "This data directory is a copy of that of broker %s, which is running at %s. Start copies only on a network that does not reach the original cluster."
            .formatted(entry.id(), entry.address()));
  }
}
