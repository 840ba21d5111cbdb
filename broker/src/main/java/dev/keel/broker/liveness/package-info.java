/**
 * Failure detection between brokers. Timeouts here decide when to act, never whether an answer is
 * right. This package finds out whether this broker is in a minority, and which brokers are lost
 * for good.
 */
@NullMarked
package dev.keel.broker.liveness;

import org.jspecify.annotations.NullMarked;
