/** Topics: their names and settings, and what their vnodes say about them. */
@NullMarked
package dev.keel.protocol.topic;

import org.jspecify.annotations.NullMarked;
