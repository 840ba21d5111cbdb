/**
 * How an operation ends: with a value, or with a failure that says whether it may have had effect.
 */
@NullMarked
package dev.keel.protocol.result;

import org.jspecify.annotations.NullMarked;
