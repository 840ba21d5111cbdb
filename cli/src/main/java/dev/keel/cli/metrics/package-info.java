/** A broker's /metrics endpoint, and the metrics of its real loops, sockets and disk. */
@NullMarked
package dev.keel.cli.metrics;

import org.jspecify.annotations.NullMarked;
