/**
 * The log of the keel command, on standard error: its format, its level, and the summing up of
 * storms.
 */
@NullMarked
package dev.keel.cli.logging;

import org.jspecify.annotations.NullMarked;
