/**
 * A broker is two main event loops that share a disk and talk only by messages. The control plane
 * holds the broker's part of the cluster's metadata; the data plane writes, replicates and delivers
 * records.
 */
@NullMarked
package dev.keel.broker;

import org.jspecify.annotations.NullMarked;
