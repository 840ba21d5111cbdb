/**
 * The time of day as a majority of some replicas see it. Retention and the timestamps of records
 * use it, so that no one wrong clock decides either.
 */
@NullMarked
package dev.keel.broker.clock;

import org.jspecify.annotations.NullMarked;
