package dev.keel.lab.chaos;

/** The cluster has done something after which a round cannot go on. */
final class Breach extends RuntimeException {
  Breach(String evidence) {
    super(evidence);
  }
}
