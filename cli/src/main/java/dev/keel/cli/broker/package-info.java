/** Runs one broker in this process, on real sockets and a real disk, with its HTTP API. */
@NullMarked
package dev.keel.cli.broker;

import org.jspecify.annotations.NullMarked;
