/**
 * The failure detector of one connection, for brokers and clients alike. It is pure: ticks and
 * events go in, and the decision to ping, to give up or to dial again comes out.
 * docs/failure-detection.md draws its states.
 */
@NullMarked
package dev.keel.runtime.liveness;

import org.jspecify.annotations.NullMarked;
