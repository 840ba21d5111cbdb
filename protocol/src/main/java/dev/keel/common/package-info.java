/**
 * The value types that applications and brokers share. They are part of the client API, so no
 * signature here names a type of the protocol.
 */
@NullMarked
package dev.keel.common;

import org.jspecify.annotations.NullMarked;
