/**
 * A broker's disk. One journal takes Raft entries, segment appends and fences, with one flush for
 * all; in the background, records move from it into large files sorted by segment.
 */
@NullMarked
package dev.keel.storage;

import org.jspecify.annotations.NullMarked;
