package dev.keel.lab.benchmark.workload;

/** A stretch of a run with one rate. */
public record Phase(double seconds, double rate, double hotShare, double splitsPerHour) {}
