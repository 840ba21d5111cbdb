/**
 * The Java client API, which begins at {@link dev.keel.client.KeelClient}. An application needs
 * only this package and {@code dev.keel.common}.
 */
@NullMarked
package dev.keel.client;

import org.jspecify.annotations.NullMarked;
