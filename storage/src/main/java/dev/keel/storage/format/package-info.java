/**
 * What all of storage's files are made of: chunks, each of which ends in a checksum, and a first
 * chunk that names the format.
 */
@NullMarked
package dev.keel.storage.format;

import org.jspecify.annotations.NullMarked;
