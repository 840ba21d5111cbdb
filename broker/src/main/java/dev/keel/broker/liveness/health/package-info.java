/**
 * A broker's monitoring of itself. It detects that it is slow, degraded, full or stopping, and
 * gossips that condition. Vnode leaders then move work off a broker that is degraded, full or
 * stopping.
 */
@NullMarked
package dev.keel.broker.liveness.health;

import org.jspecify.annotations.NullMarked;
