/** Administration: initializing the cluster, and managing its topics and groups. */
@NullMarked
package dev.keel.client.internal.admin;

import org.jspecify.annotations.NullMarked;
