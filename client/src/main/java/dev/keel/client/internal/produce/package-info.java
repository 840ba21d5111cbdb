/**
 * Producing. A producer gives its records sequence numbers in each topic, and never reorders the
 * records of a range; so a writer can deduplicate a retry by its sequence number alone.
 */
@NullMarked
package dev.keel.client.internal.produce;

import org.jspecify.annotations.NullMarked;
