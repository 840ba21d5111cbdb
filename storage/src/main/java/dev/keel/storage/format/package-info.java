/**
 * What all of storage's files are made of: frames, each of which ends in a checksum, and a first
 * frame that names the format.
 */
@NullMarked
package dev.keel.storage.format;

import org.jspecify.annotations.NullMarked;
