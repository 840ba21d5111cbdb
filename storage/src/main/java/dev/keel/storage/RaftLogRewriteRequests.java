package dev.keel.storage;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Loop;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Passes the journal trimmer's requests to rewrite a Raft log to the log's owner, on the control
 * loop. The trimmer repeats a request until it is met, so one can safely be dropped.
 */
final class RaftLogRewriteRequests {
  private final Loop control;

  /** Groups whose rewrite or deletion is not flushed yet, so that requests for them are stale. */
  private final Set<VnodeId> inProgress = new HashSet<>();

  private Consumer<VnodeId> owner = group -> {};

  RaftLogRewriteRequests(Loop control) {
    this.control = control;
  }

  void setOwner(Consumer<VnodeId> newOwner) {
    owner = newOwner;
  }

  void onReplacing(VnodeId group) {
    inProgress.add(group);
  }

  void onReplaced(VnodeId group) {
    inProgress.remove(group);
  }

  /** Any loop may call this. */
  void request(VnodeId group) {
    control.execute(
        () -> {
          if (!inProgress.contains(group)) {
            owner.accept(group);
          }
        });
  }
}
