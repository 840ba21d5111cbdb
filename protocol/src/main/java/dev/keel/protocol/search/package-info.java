/** Searches among a cluster's topics and groups, which are answered one bounded page at a time. */
@NullMarked
package dev.keel.protocol.search;

import org.jspecify.annotations.NullMarked;
