/** The calls of the HTTP API. Each checks its whole request, and then asks the Java client. */
@NullMarked
package dev.keel.gateway.api;

import org.jspecify.annotations.NullMarked;
