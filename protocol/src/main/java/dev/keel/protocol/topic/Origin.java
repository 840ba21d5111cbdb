package dev.keel.protocol.topic;

import dev.keel.protocol.keys.Steps;

/** A topic's layout, and where in it a new reader begins. */
public record Origin(Layout layout, Steps positions) {}
