/** Short stories of one Raft group. {@code Cluster} and {@code Replica} are their vocabulary. */
@NullMarked
package dev.keel.raft.script;

import org.jspecify.annotations.NullMarked;
