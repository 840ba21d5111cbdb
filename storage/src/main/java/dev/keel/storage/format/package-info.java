/**
 * The building blocks of all storage files: checksummed chunks, file headers and batch headers. The
 * write buffer is here too.
 */
@NullMarked
package dev.keel.storage.format;

import org.jspecify.annotations.NullMarked;
