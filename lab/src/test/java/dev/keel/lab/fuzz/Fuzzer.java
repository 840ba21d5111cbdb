package dev.keel.lab.fuzz;

/** One fuzz target. It throws when an input shows a bug, and returns when the input is refused. */
public interface Fuzzer {
  void run(FuzzInput input);
}
