/**
 * Everything that crosses a connection. These records are the schema: add components only at the
 * end, and never change or reuse a tag.
 */
@NullMarked
package dev.keel.protocol.wire;

import org.jspecify.annotations.NullMarked;
