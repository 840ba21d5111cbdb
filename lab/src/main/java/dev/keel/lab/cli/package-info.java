/** The {@code keel-lab} command. */
@NullMarked
package dev.keel.lab.cli;

import org.jspecify.annotations.NullMarked;
