/** Who is in a cluster, and which brokers hold each arc of the metadata ring. */
@NullMarked
package dev.keel.protocol.cluster;

import org.jspecify.annotations.NullMarked;
