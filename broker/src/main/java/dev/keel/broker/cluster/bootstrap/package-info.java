/**
 * How a broker comes to serve: the cluster is initialized once, each broker registers with the
 * root, and each start checks that the disk has not been rolled back.
 */
@NullMarked
package dev.keel.broker.cluster.bootstrap;

import org.jspecify.annotations.NullMarked;
