/**
 * Tells clients which segment serves a key and a position, and opens that segment at its writer.
 */
@NullMarked
package dev.keel.broker.topic.locate;

import org.jspecify.annotations.NullMarked;
