package dev.keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The turns that one loop has made, each a list of changes to a model, and how many of them are
 * known to be durable.
 */
final class TurnHistory<M> {
  private final Supplier<M> empty;
  private final List<List<Consumer<M>>> turns = new ArrayList<>();
  private M model;
  private int durable;

  TurnHistory(Supplier<M> empty) {
    this.empty = empty;
    this.model = empty.get();
  }

  M model() {
    return model;
  }

  /** Returns the number of turns, this one included. */
  int beginTurn() {
    turns.add(new ArrayList<>());
    return turns.size();
  }

  void apply(Consumer<M> change) {
    turns.getLast().add(change);
    change.accept(model);
  }

  void onFlushed(int turn) {
    assertThat(turn).as("flushes are reported in order").isEqualTo(durable + 1);
    durable = turn;
  }

  /** Goes back to the turns that a recovery found, which are durable from now on. */
  void keep(int survivors) {
    assertThat(survivors).as("turns that survived").isBetween(durable, turns.size());
    turns.subList(survivors, turns.size()).clear();
    durable = survivors;
    model = empty.get();
    turns.forEach(turn -> turn.forEach(change -> change.accept(model)));
  }
}
