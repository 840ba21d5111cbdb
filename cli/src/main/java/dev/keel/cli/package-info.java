/** The {@code keel} command: one program that serves, administers, produces and consumes. */
@NullMarked
package dev.keel.cli;

import org.jspecify.annotations.NullMarked;
