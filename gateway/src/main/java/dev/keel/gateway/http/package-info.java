/**
 * An HTTP/1.1 server for JSON that knows none of Keel's endpoints. It bounds what a connection can
 * cost, answers each connection's requests in order and within a timeout, and turns every failure
 * into RFC 9457 problem details. All of it runs on one thread.
 */
@NullMarked
package dev.keel.gateway.http;

import org.jspecify.annotations.NullMarked;
