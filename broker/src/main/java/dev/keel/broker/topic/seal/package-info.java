/**
 * Ends segments and commits their successors. A roll, a split, a merge, a failover and a deletion
 * are all this one operation.
 */
@NullMarked
package dev.keel.broker.topic.seal;

import org.jspecify.annotations.NullMarked;
