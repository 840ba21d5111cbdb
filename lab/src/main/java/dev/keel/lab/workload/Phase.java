package dev.keel.lab.workload;

/** A stretch of a run with one rate. */
public record Phase(double seconds, double rate, double hotShare, double splitsPerHour) {}
