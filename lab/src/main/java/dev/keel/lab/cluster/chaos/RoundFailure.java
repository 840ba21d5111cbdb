package dev.keel.lab.cluster.chaos;

/** The cluster has done something after which a round cannot go on. */
final class RoundFailure extends RuntimeException {
  RoundFailure(String evidence) {
    super(evidence);
  }
}
