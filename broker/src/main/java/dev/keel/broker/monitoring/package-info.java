/**
 * What a broker tells its operator: Prometheus metrics, and a log line for each event of the
 * cluster. Nothing here is read by protocol logic, sets a timer or draws a random number, so a
 * broker that nobody scrapes behaves as it would without this package.
 */
@NullMarked
package dev.keel.broker.monitoring;

import org.jspecify.annotations.NullMarked;
