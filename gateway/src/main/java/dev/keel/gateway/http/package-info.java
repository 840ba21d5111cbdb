/**
 * An HTTP/1.1 server for JSON that knows none of Keel's calls. It bounds what a connection can
 * cost, answers each one's requests in order and in time, and turns every failure into a problem.
 * All of it runs on one thread.
 */
@NullMarked
package dev.keel.gateway.http;

import org.jspecify.annotations.NullMarked;
