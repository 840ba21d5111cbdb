/** How topics, groups, the cluster and records look in JSON, over HTTP and on the command line. */
@NullMarked
package dev.keel.gateway.json;

import org.jspecify.annotations.NullMarked;
