/**
 * Deletes the sealed segments that a majority of clocks finds old enough, and raises the topic's
 * floor over their records.
 */
@NullMarked
package dev.keel.broker.topic.retention;

import org.jspecify.annotations.NullMarked;
