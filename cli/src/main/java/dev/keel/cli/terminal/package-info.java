/** What all commands share: flags and their values, tables, errors, and being interrupted. */
@NullMarked
package dev.keel.cli.terminal;

import org.jspecify.annotations.NullMarked;
