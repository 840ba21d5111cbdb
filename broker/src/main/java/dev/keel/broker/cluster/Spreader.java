package dev.keel.broker.cluster;

import dev.keel.protocol.cluster.Rumor;
import dev.keel.runtime.Loop;
import java.time.Duration;

/** Hurries news along, ahead of the probes that would carry it anyway. Without news it is idle. */
final class Spreader {
  private static final Duration GAP = Duration.ofMillis(25);
  private static final Duration PATIENCE = Duration.ofMillis(500);
  private static final int FANOUT = 3;

  private final Loop loop;
  private final Beliefs beliefs;
  private final Gossiper gossiper;
  private boolean busy;

  Spreader(Loop loop, Beliefs beliefs, Gossiper gossiper) {
    this.loop = loop;
    this.beliefs = beliefs;
    this.gossiper = gossiper;
  }

  void wake() {
    if (!busy) {
      busy = true;
      loop.defer(this::spread);
    }
  }

  private void spread() {
    busy = beliefs.hasNews() && !beliefs.up().isEmpty();
    if (busy) {
      for (Rumor peer : beliefs.sample(FANOUT, loop.random())) {
        gossiper.ping(peer.broker(), PATIENCE, reached -> {});
      }
      loop.schedule(GAP, this::spread);
    }
  }
}
