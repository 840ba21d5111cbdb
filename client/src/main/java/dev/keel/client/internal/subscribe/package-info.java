/**
 * The subscription: it polls a group consumer, runs the application's handler in each key's order,
 * retries, and commits what has been handled.
 */
@NullMarked
package dev.keel.client.internal.subscribe;

import org.jspecify.annotations.NullMarked;
