package dev.keel.lab.checker.rules;

/** A record in the hands of a member, or of a reader. */
public interface ObservedDelivery {
  RecordOutcome fate();

  int member();

  /** Counts the times that the member has begun afresh. */
  int life();

  long generation();

  long polledNanos();

  /** What the member's commits did for it. */
  CommitCoverage.Cover cover();

  /** Names who got it, and when, for people. */
  String holder();
}
