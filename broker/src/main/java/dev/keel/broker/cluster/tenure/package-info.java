/**
 * Carries a disk's tenure across a planned stop. A peer holds the continuity proof while the
 * broker's machine reboots, and the next start fetches it before it settles its tenure.
 */
@NullMarked
package dev.keel.broker.cluster.tenure;

import org.jspecify.annotations.NullMarked;
