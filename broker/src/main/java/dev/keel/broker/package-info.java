/**
 * A broker is two loops that share a disk and talk only by messages. The control plane holds its
 * part of the cluster's metadata; the data plane writes, copies and delivers records.
 */
@NullMarked
package dev.keel.broker;

import org.jspecify.annotations.NullMarked;
