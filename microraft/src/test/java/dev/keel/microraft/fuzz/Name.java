package dev.keel.microraft.fuzz;

import io.microraft.RaftEndpoint;

/** A member's identity, which is never used twice. */
record Name(int number) implements RaftEndpoint {
  int zone() {
    return number % 3;
  }

  @Override
  public Object getId() {
    return number;
  }
}
