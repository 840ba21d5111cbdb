/** What the scripts and the fuzzer share. */
@NullMarked
package dev.keel.raft.testing;

import org.jspecify.annotations.NullMarked;
