/** Consumer groups: their members, the tokens that fence them, and what each member holds. */
@NullMarked
package dev.keel.protocol.group;

import org.jspecify.annotations.NullMarked;
