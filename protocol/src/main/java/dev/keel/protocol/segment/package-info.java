/** Segments: the replicated runs of records that a topic's history is made of. */
@NullMarked
package dev.keel.protocol.segment;

import org.jspecify.annotations.NullMarked;
