/** Consuming as a member of a group. */
@NullMarked
package dev.keel.client.internal.group;

import org.jspecify.annotations.NullMarked;
