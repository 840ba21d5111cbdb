package dev.keel.broker.liveness.gossip;

import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import java.time.Duration;

/**
 * Pushes this broker's own news to its neighbours at once. Nothing is pushed further: from there it
 * rides on the probes, so one event costs the same few frames in a cluster of any size.
 */
public final class GossipBroadcaster {
  private static final int PUSHES_PER_WINDOW = 4;
  private static final Duration WINDOW = Duration.ofMillis(250);
  private static final Duration PING_TIMEOUT = Duration.ofMillis(500);

  private final Loop loop;
  private final MemberList members;
  private final GossipMessenger gossipMessenger;
  private final Deferred pushing;
  private boolean wanted;
  private int pushesInWindow;

  public GossipBroadcaster(Loop loop, MemberList members, GossipMessenger gossipMessenger) {
    this.loop = loop;
    this.pushing = new Deferred(loop, this::push);
    this.members = members;
    this.gossipMessenger = gossipMessenger;
  }

  public void start() {
    members.onOwnNews(this::request);
  }

  private void request() {
    wanted = true;
    pushing.request();
  }

  private void push() {
    if (wanted && pushesInWindow < PUSHES_PER_WINDOW) {
      wanted = false;
      pushesInWindow++;
      members
          .neighbours(loop.random())
          .forEach(peer -> gossipMessenger.ping(peer.broker(), PING_TIMEOUT, reached -> {}));
      loop.schedule(
          WINDOW,
          () -> {
            pushesInWindow--;
            push();
          });
    }
  }
}
