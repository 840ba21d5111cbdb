package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Fetch;
import dev.keel.lab.history.Operation.Receiving;
import dev.keel.lab.rules.Covers;
import dev.keel.lab.rules.Delivery;

/**
 * One record received. Each client is a member with one life.
 *
 * @param ordinal how many records, of any key, the client had received before
 */
record Receipt(Sent fate, Trail trail, int ordinal, Receiving page) implements Delivery {
  @Override
  public int member() {
    return trail.number();
  }

  @Override
  public int life() {
    return 0;
  }

  @Override
  public long generation() {
    return page instanceof Fetch fetch ? fetch.generation().value() : 0;
  }

  @Override
  public long polledNanos() {
    return page.call().returned();
  }

  @Override
  public Covers.Cover cover() {
    return trail.covers().of(0, ordinal);
  }

  @Override
  public String holder() {
    return page.call() + (page instanceof Fetch ? " in generation " + generation() : "");
  }

  /** The position of a cursor just after it. What retention has deleted lies before 0. */
  int end() {
    return fate.position() + 1;
  }
}
