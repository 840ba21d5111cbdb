/** Consumer groups: a member's session, heartbeats, rebalances and commits. */
@NullMarked
package dev.keel.client.internal.group;

import org.jspecify.annotations.NullMarked;
