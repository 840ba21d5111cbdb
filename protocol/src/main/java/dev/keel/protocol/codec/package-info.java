/**
 * Turns records into bytes and back, in the Protocol Buffers wire format. The records are the
 * schema: {@link dev.keel.protocol.codec.Codec} says how their types map to that format, and which
 * changes to them keep old bytes readable.
 */
@NullMarked
package dev.keel.protocol.codec;

import org.jspecify.annotations.NullMarked;
