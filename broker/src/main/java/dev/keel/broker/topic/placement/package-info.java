/** Chooses the writer and the followers of each new segment, by the fitness of each broker. */
@NullMarked
package dev.keel.broker.topic.placement;

import org.jspecify.annotations.NullMarked;
