/** The cluster map: its replicated state in the root group, and each broker's copy on disk. */
@NullMarked
package dev.keel.broker.cluster.map;

import org.jspecify.annotations.NullMarked;
