package dev.keel.protocol.cluster;

/** A Raft term. A term has at most one leader. */
public record Term(long value) {
  public static final Term NONE = new Term(0);

  public boolean isAfter(Term other) {
    return value > other.value;
  }
}
