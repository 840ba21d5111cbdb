/** What a client's parts share: its loop, its links and routes, and its picture of the cluster. */
@NullMarked
package dev.keel.client.internal.session;

import org.jspecify.annotations.NullMarked;
