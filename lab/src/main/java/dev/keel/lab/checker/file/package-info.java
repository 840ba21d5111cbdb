/** A history as text, one JSON object on each line, which a client in any language can write. */
@NullMarked
package dev.keel.lab.checker.file;

import org.jspecify.annotations.NullMarked;
