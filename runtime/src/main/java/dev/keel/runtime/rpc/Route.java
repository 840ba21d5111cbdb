package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Who leads one vnode, as far as this process knows. While that is in doubt, calls wait here and a
 * single look-up goes round the replicas, however many topics and groups the vnode has.
 */
final class Route {
  private final VnodeId vnode;
  private final Links links;
  private final Retries retries;
  private final Set<RoutedCall<?>> waiting = new LinkedHashSet<>();
  private List<DiskId> replicas = List.of();
  private @Nullable LeaderHint hint;
  private boolean trusted;
  private boolean searching;
  private int lastAsked;

  Route(VnodeId vnode, Links links, Retries retries) {
    this.vnode = vnode;
    this.links = links;
    this.retries = retries;
  }

  void setReplicas(List<DiskId> current) {
    replicas = current;
  }

  @Nullable LeaderHint leader() {
    return trusted && hint != null && !links.isDown(hint.leader()) ? hint : null;
  }

  /** Sends {@code call} to the leader, as soon as one is known. */
  void dispatch(RoutedCall<?> call) {
    LeaderHint leader = leader();
    if (leader != null) {
      call.sendTo(leader);
      return;
    }
    waiting.add(call);
    if (!searching) {
      searching = true;
      lastAsked = hint == null ? lastAsked : replicas.indexOf(hint.leader());
      search(0);
    }
  }

  void abandon(RoutedCall<?> call) {
    waiting.remove(call);
  }

  /** Takes a hint, if it is newer than what is known. */
  void learn(LeaderHint news) {
    if (hint == null || news.term().isAfter(hint.term())) {
      trust(news);
    }
  }

  /** Notes that {@code used} turned out not to lead. */
  void doubt(LeaderHint used) {
    if (used.equals(hint)) {
      trusted = false;
    }
  }

  private void trust(LeaderHint news) {
    hint = news;
    trusted = true;
    if (leader() != null) {
      List<RoutedCall<?>> released = List.copyOf(waiting);
      waiting.clear();
      released.forEach(call -> call.sendTo(news));
    }
  }

  private void search(int failures) {
    if (waiting.isEmpty() || replicas.isEmpty()) {
      searching = false;
      return;
    }
    Term doubted = hint == null ? Term.NONE : hint.term();
    links.call(
        nextReplica(),
        new Request.FindLeader(vnode, doubted),
        result -> {
          if (result instanceof Result.Ok<LeaderHint>(var found)
              && (hint == null || !hint.term().isAfter(found.term()))) {
            trust(found);
          }
          if (waiting.isEmpty()) {
            searching = false;
          } else {
            retries.after(failures + 1, () -> search(failures + 1));
          }
        });
  }

  private DiskId nextReplica() {
    for (int tried = 0; tried < replicas.size(); tried++) {
      lastAsked = (lastAsked + 1) % replicas.size();
      if (!links.isDown(replicas.get(lastAsked))) {
        break;
      }
    }
    return replicas.get(lastAsked);
  }
}
