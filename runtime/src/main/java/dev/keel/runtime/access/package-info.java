/**
 * Checks callers' access tokens against a broker's copy of the list, for Keel's protocol and for
 * the gateways alike. Any thread may use these classes, and none of them does I/O.
 */
@NullMarked
package dev.keel.runtime.access;

import org.jspecify.annotations.NullMarked;
