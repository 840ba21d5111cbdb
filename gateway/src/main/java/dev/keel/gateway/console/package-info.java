/**
 * Serves the web console's files, which are this package's resources. The console runs in the
 * browser, and uses only the HTTP API.
 */
@NullMarked
package dev.keel.gateway.console;

import org.jspecify.annotations.NullMarked;
