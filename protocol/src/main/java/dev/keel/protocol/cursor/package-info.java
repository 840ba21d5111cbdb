/** Cursors, and the other places where reading can begin. */
@NullMarked
package dev.keel.protocol.cursor;

import org.jspecify.annotations.NullMarked;
