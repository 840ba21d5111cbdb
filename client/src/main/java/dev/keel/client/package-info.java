/** The Java client. Everything begins at {@link dev.keel.client.KeelClient}. */
@NullMarked
package dev.keel.client;

import org.jspecify.annotations.NullMarked;
