package dev.keel.broker.cluster;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Presence;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the map and the beliefs into snapshots, and announces at most one in a turn. Nothing votes
 * or answers until it has a view, so none is announced until the disk is cleared.
 */
final class Views {
  private final Beliefs beliefs;
  private final SavedMap saved;
  private final Headcount headcount;
  private final Clearance clearance;
  private final Deferred announcement;
  private final List<Consumer<ClusterView>> listeners = new ArrayList<>();
  private @Nullable ClusterView cached;
  private @Nullable ClusterView announced;

  Views(Loop loop, Beliefs beliefs, SavedMap saved, Headcount headcount, Clearance clearance) {
    this.beliefs = beliefs;
    this.saved = saved;
    this.headcount = headcount;
    this.clearance = clearance;
    this.announcement = new Deferred(loop, this::announce);
    beliefs.onChange(this::invalidate);
    saved.onChange(this::invalidate);
    headcount.onChange(this::invalidate);
    clearance.whenCleared(this::invalidate);
  }

  @Nullable ClusterView current() {
    ClusterMap map = saved.current();
    if (cached == null && map != null) {
      Map<DiskId, Presence> presence = new LinkedHashMap<>();
      beliefs.all().forEach(rumor -> presence.put(rumor.disk(), rumor.presence()));

      excuseIfManyAreSlow(presence);
      cached =
          new ClusterView(
              map,
              Collections.unmodifiableMap(presence),
              beliefs.leaders(),
              headcount.inMinority());
    }
    return cached;
  }

  void onChange(Consumer<ClusterView> listener) {
    check(announced == null, "listeners are added in the turn that starts the broker");
    listeners.add(listener);
  }

  /**
   * When over a third are slow, the cause is the load, and moving work about would only add to it.
   */
  private static void excuseIfManyAreSlow(Map<DiskId, Presence> presence) {
    List<Presence> up = presence.values().stream().filter(Presence::up).toList();
    if (3
            * up.stream()
                .map(Presence::condition)
                .filter(each -> each.strained() || each.limping())
                .count()
        > up.size()) {
      presence.replaceAll((disk, seen) -> seen.excused());
    }
  }

  private void invalidate() {
    cached = null;
    announcement.request();
  }

  private void announce() {
    ClusterView view = current();
    if (view != null && clearance.isCleared() && !view.equals(announced)) {
      announced = view;
      listeners.forEach(listener -> listener.accept(view));
    }
  }
}
