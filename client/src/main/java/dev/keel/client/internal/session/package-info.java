/**
 * What a client's producers, readers and consumers share: the loop, connections and the cluster
 * view.
 */
@NullMarked
package dev.keel.client.internal.session;

import org.jspecify.annotations.NullMarked;
