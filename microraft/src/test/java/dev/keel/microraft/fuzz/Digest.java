package dev.keel.microraft.fuzz;

import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;

/** A state machine that folds every write into one number. A read gives the last write's index. */
final class Digest implements StateMachine {
  static final Object READ = "read";

  private final Referee referee;
  private long lastIndex;
  private long digest;

  Digest(Referee referee) {
    this.referee = referee;
  }

  @Override
  public Object runOperation(long index, Object operation) {
    if (operation instanceof Long write) {
      lastIndex = index;
      digest = (digest + write) * 0x9E3779B97F4A7C15L + index;
      referee.applied(index, digest);
    }
    return lastIndex;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    chunks.accept(lastIndex);
    chunks.accept(digest);
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    lastIndex = (Long) chunks.get(0);
    digest = (Long) chunks.get(1);
    referee.applied(lastIndex, digest);
  }

  @Override
  public Object getNewTermOperation() {
    return 0L;
  }
}
