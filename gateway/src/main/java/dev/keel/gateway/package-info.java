/**
 * The HTTP and gRPC APIs that a broker serves. They know the cluster only through the Java client.
 */
@NullMarked
package dev.keel.gateway;

import org.jspecify.annotations.NullMarked;
