/**
 * Publishing. A producer numbers its records in each topic, and never lets one overtake an earlier
 * one of the same range; that is what lets a writer tell a resent record by its number alone.
 */
@NullMarked
package dev.keel.client.internal.produce;

import org.jspecify.annotations.NullMarked;
