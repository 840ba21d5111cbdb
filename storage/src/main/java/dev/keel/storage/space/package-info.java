/**
 * Handles a full disk. {@link dev.keel.storage.space.FreeSpaceEstimate} refuses records while there
 * is still headroom, and a {@link dev.keel.storage.space.ReservedDisk} holds part of that headroom
 * in a file, where no other user of the device can take it.
 */
@NullMarked
package dev.keel.storage.space;

import org.jspecify.annotations.NullMarked;
