/** A cluster on this machine: broker processes on loopback, started and stopped together. */
@NullMarked
package dev.keel.cli.dev;

import org.jspecify.annotations.NullMarked;
