package dev.keel.lab.cluster.chaos;

/** Ends a round that cannot go on, because a broker exited or the cluster is stuck. */
final class RoundFailure extends RuntimeException {
  RoundFailure(String evidence) {
    super(evidence);
  }
}
