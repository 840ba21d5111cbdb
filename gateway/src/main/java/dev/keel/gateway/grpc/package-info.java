/**
 * The gRPC API of {@code keel.proto}. Like the HTTP API it knows the cluster only through the Java
 * client, and keeps nothing that outlives a call. All of it runs on one thread.
 */
@NullMarked
package dev.keel.gateway.grpc;

import org.jspecify.annotations.NullMarked;
