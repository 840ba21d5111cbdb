/**
 * Identity belongs to the disk, and only to a disk that holds all that it ever flushed. This is how
 * a broker claims its directory, tells peers how far its journal has got, remembers what they tell
 * it, and gives up an identity that its disk can no longer answer for.
 */
@NullMarked
package dev.keel.broker.identity;

import org.jspecify.annotations.NullMarked;
