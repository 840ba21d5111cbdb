/**
 * Tidewater, a port that bills vessels for their calls. {@link dev.keel.example.VesselFeeds}
 * publishes the calls, and each {@link dev.keel.example.BillingWorker} bills its share in
 * PostgreSQL, exactly once.
 */
@NullMarked
package dev.keel.example;

import org.jspecify.annotations.NullMarked;
