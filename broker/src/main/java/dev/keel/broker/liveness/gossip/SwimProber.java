package dev.keel.broker.liveness.gossip;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.runtime.Loop;
import dev.keel.runtime.liveness.FailureDetector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * SWIM's failure detector (Das, Gupta and Motivala, 2002). Each round it pings one broker, taking
 * them all in turn. If there is no answer it asks a few others to try, and only then suspects.
 */
public final class SwimProber {
  private static final Duration PATIENCE = Duration.ofMillis(200);
  private static final int HELPERS = 3;

  /** Hears whether each of this broker's own pings was answered. */
  public interface Listener {
    void onProbed(long sentNanos, boolean reached);
  }

  private final Loop loop;
  private final MemberList members;
  private final GossipMessenger gossipMessenger;
  private final TimedCalls calls;
  private final Listener listener;
  private final List<DiskId> unprobed = new ArrayList<>();

  public SwimProber(
      Loop loop,
      MemberList members,
      GossipMessenger gossipMessenger,
      TimedCalls calls,
      Listener listener) {
    this.listener = listener;
    this.loop = loop;
    this.members = members;
    this.gossipMessenger = gossipMessenger;
    this.calls = calls;
  }

  public void probeNext() {
    if (unprobed.isEmpty()) {
      members.neighbours(loop.random()).forEach(peer -> unprobed.add(peer.disk()));
    }
    MemberState target = unprobed.isEmpty() ? null : members.of(unprobed.removeLast());
    if (target != null && target.isUp()) {
      probe(target);
    }
  }

  public void probeForAnother(Broker target, Callback<ClusterRequest.Probed> done) {
    gossipMessenger.probe(
        target, beforeSuspecting(PATIENCE), reached -> done.ok(new ClusterRequest.Probed(reached)));
  }

  /** Only a prompt answer eases doubt, or a slow broker would keep talking itself out of it. */
  private void probe(MemberState target) {
    long sentNanos = loop.nanoTime();
    gossipMessenger.probe(
        target.broker(),
        members.doubt().stretch(PATIENCE),
        reached -> {
          listener.onProbed(sentNanos, reached);
          if (!reached) {
            askOthers(target);
          } else if (loop.nanoTime() - sentNanos < PATIENCE.toNanos()) {
            members.doubt().lower();
          }
        });
  }

  private void askOthers(MemberState target) {
    List<MemberState> helpers =
        members.neighbours(loop.random()).stream()
            .filter(helper -> !helper.disk().equals(target.disk()))
            .limit(HELPERS)
            .toList();
    Duration patience = beforeSuspecting(members.doubt().stretch(PATIENCE).plus(PATIENCE));
    var request = new ClusterRequest.Probe(target.broker());
    Gather.<MemberState, ClusterRequest.Probed>each(
        helpers,
        (helper, answer) -> calls.call(helper.address(), request, patience, answer),
        answers -> judge(target, answers));
  }

  /**
   * Only the indirect probes wait longer on a slow network. The direct ones must find a minority in
   * time.
   */
  private Duration beforeSuspecting(Duration patience) {
    return calls.stretch(patience, FailureDetector.MOST_DOUBLINGS);
  }

  /** The suspicion is of the incarnation that was probed, so it cannot touch a later boot. */
  private void judge(MemberState target, List<Result<ClusterRequest.Probed>> answers) {
    if (answers.contains(Result.ok(new ClusterRequest.Probed(true)))) {
      return;
    }
    if (!answers.contains(Result.ok(new ClusterRequest.Probed(false)))) {
      members.doubt().raise();
    }
    members.suspect(target);
  }
}
