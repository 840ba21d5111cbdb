package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.Receiving;
import dev.keel.lab.checker.rules.CommitCoverage;
import dev.keel.lab.checker.rules.ObservedDelivery;

/**
 * One record received. Each client is a member with one life.
 *
 * @param ordinal how many records, of any key, the client had received before
 */
record ReceivedRecord(SentRecord fate, ClientTrace trace, int ordinal, Receiving page)
    implements ObservedDelivery {
  @Override
  public int member() {
    return trace.number();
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
  public CommitCoverage.Cover cover() {
    return trace.commitCoverage().of(0, ordinal);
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
