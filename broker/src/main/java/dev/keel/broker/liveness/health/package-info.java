/**
 * A broker's watch over itself. It finds that it is limping, full or asked to stop, and says so by
 * gossip. The leaders of vnodes then take its work away.
 */
@NullMarked
package dev.keel.broker.liveness.health;

import org.jspecify.annotations.NullMarked;
