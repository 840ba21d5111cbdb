/** What every part of Keel shares. The packages below hold the vocabulary and the wire messages. */
@NullMarked
package dev.keel.protocol;

import org.jspecify.annotations.NullMarked;
