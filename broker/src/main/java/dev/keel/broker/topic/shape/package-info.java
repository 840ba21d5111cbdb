/**
 * When ranges split and merge by themselves: a {@code Trend} remembers, and {@code ShapePolicy}
 * decides.
 */
@NullMarked
package dev.keel.broker.topic.shape;

import org.jspecify.annotations.NullMarked;
