package dev.keel.broker.clock;

/**
 * The lowest and the highest reading among a majority of some replicas' clocks. Unless all of that
 * majority are wrong, the true time had reached {@code earliestMillis} when the poll ended, and had
 * not passed {@code latestMillis} when it began.
 */
public record MajorityTime(long earliestMillis, long latestMillis) {
  long spreadMillis() {
    return latestMillis - earliestMillis;
  }
}
