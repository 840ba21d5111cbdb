/**
 * The implementation of the client API. Applications must not depend on it; the gateway, the
 * command line and the lab do.
 */
@NullMarked
package dev.keel.client.internal;

import org.jspecify.annotations.NullMarked;
