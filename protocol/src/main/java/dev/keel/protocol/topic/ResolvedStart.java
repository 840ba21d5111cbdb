package dev.keel.protocol.topic;

import dev.keel.protocol.keys.StepFunction;

/** A topic's layout, and the positions at which a new reader begins. */
public record ResolvedStart(TopicLayout layout, StepFunction positions) {}
