package dev.keel.client.internal.session;

import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.VnodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Tells a gateway's client of the leaders that its own broker has heard of. An idle gateway would
 * otherwise greet the clients that flee a frozen broker by waiting for that same broker.
 */
public final class LocalLeaderHints {
  private static final Duration PERIOD = Duration.ofMillis(100);

  private final ClientSession session;
  private final Supplier<Optional<ClusterView>> view;
  private final Map<VnodeId, LeaderHint> told = new HashMap<>();
  private List<LeaderHint> seen = List.of();

  private LocalLeaderHints(ClientSession session, Supplier<Optional<ClusterView>> view) {
    this.session = session;
    this.view = view;
  }

  public static void follow(ClientSession session, Supplier<Optional<ClusterView>> view) {
    var hints = new LocalLeaderHints(session, view);
    session.loop().execute(() -> session.loop().every(PERIOD, hints::tell));
  }

  private void tell() {
    List<LeaderHint> leaders = view.get().map(ClusterView::leaders).orElse(seen);
    if (!leaders.equals(seen)) {
      seen = leaders;
      leaders.forEach(this::tell);
    }
  }

  private void tell(LeaderHint hint) {
    LeaderHint before = told.put(hint.vnode(), hint);
    if (before != null && before.term().isAfter(hint.term())) {
      // The broker has been quarantined, and has joined a cluster whose terms a restore took back.
      session.router().forgetLeaderOf(hint.vnode());
    }
    if (!hint.equals(before)) {
      session.router().learn(hint);
    }
  }
}
