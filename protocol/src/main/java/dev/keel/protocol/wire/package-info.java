/**
 * Everything that crosses a connection. These records are the schema: add components only at the
 * end, and do not rename a record, since its name is its tag.
 */
@NullMarked
package dev.keel.protocol.wire;

import org.jspecify.annotations.NullMarked;
