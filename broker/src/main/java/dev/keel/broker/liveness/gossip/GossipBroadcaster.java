package dev.keel.broker.liveness.gossip;

import dev.keel.protocol.cluster.MemberState;
import dev.keel.runtime.Loop;
import java.time.Duration;

/** Hurries news along, ahead of the probes that would carry it anyway. Without news it is idle. */
public final class GossipBroadcaster {
  private static final Duration GAP = Duration.ofMillis(25);
  private static final Duration PATIENCE = Duration.ofMillis(500);
  private static final int FANOUT = 3;

  private final Loop loop;
  private final MemberList members;
  private final GossipProtocol gossipProtocol;
  private boolean busy;

  public GossipBroadcaster(Loop loop, MemberList members, GossipProtocol gossipProtocol) {
    this.loop = loop;
    this.members = members;
    this.gossipProtocol = gossipProtocol;
  }

  public void wake() {
    if (!busy) {
      busy = true;
      loop.defer(this::spread);
    }
  }

  private void spread() {
    busy = members.hasNews() && !members.up().isEmpty();
    if (busy) {
      for (MemberState peer : members.sample(FANOUT, loop.random())) {
        gossipProtocol.ping(peer.broker(), PATIENCE, reached -> {});
      }
      loop.schedule(GAP, this::spread);
    }
  }
}
