/** Text that people save: configuration, tokens, certificates and lines of records. */
@NullMarked
package dev.keel.runtime.real.text;

import org.jspecify.annotations.NullMarked;
