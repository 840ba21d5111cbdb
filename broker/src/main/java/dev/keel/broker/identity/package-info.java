/**
 * A broker's identity belongs to its disk, and only while the disk holds all that it ever flushed.
 * This package opens the data directory, exchanges flush watermarks with peers, and quarantines a
 * disk that has lost writes.
 */
@NullMarked
package dev.keel.broker.identity;

import org.jspecify.annotations.NullMarked;
