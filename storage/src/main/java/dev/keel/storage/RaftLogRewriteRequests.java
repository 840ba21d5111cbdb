package dev.keel.storage;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Loop;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Carries the journal's wish for a ledger to be replaced to its owner, on the control loop. The
 * wish is repeated until it is met, so one that comes at a bad time can be dropped.
 */
final class RaftLogRewriteRequests {
  private final Loop control;

  /** Ledgers whose replacement, or deletion, the journal had not seen when it asked. */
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
