/** What operators do: form the cluster, and look after its topics and groups. */
@NullMarked
package dev.keel.client.internal.admin;

import org.jspecify.annotations.NullMarked;
