/**
 * The endpoints of the HTTP API. Each validates its whole request, and then calls the Java client.
 */
@NullMarked
package dev.keel.gateway.api;

import org.jspecify.annotations.NullMarked;
