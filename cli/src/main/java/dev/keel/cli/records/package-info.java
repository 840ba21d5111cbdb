/** Records from standard input into a topic, and from a topic to standard output. */
@NullMarked
package dev.keel.cli.records;

import org.jspecify.annotations.NullMarked;
