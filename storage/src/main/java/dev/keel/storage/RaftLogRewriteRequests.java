package dev.keel.storage;

import dev.keel.runtime.Loop;
import dev.keel.storage.journal.RaftLogKey;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Passes the journal trimmer's requests to rewrite a Raft log to the log's owner, on the control
 * loop. The trimmer repeats a request until it is met, so one can safely be dropped.
 */
final class RaftLogRewriteRequests {
  private final Loop control;

  /** Logs whose rewrite or deletion is not flushed yet, so that requests for them are stale. */
  private final Set<RaftLogKey> inProgress = new HashSet<>();

  private Consumer<RaftLogKey> owner = key -> {};

  RaftLogRewriteRequests(Loop control) {
    this.control = control;
  }

  void setOwner(Consumer<RaftLogKey> newOwner) {
    owner = newOwner;
  }

  void onReplacing(RaftLogKey key) {
    inProgress.add(key);
  }

  void onReplaced(RaftLogKey key) {
    inProgress.remove(key);
  }

  /** Any loop may call this. */
  void request(RaftLogKey key) {
    control.execute(
        () -> {
          if (!inProgress.contains(key)) {
            owner.accept(key);
          }
        });
  }
}
