package dev.keel.microraft;

/** The first thing that went wrong under one seed. */
public record Finding(long seed, Breach breach, String detail) {}
