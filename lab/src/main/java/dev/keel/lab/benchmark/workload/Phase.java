package dev.keel.lab.benchmark.workload;

/**
 * A stretch of a run with one rate.
 *
 * @param cold whether the servers' files are dropped from the page cache as it begins
 */
public record Phase(
    double seconds, double rate, double hotShare, double splitsPerHour, boolean cold) {}
