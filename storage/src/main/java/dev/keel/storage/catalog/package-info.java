/**
 * What is known of each segment without reading its records: its tally, its fence, and when its
 * records were written.
 */
@NullMarked
package dev.keel.storage.catalog;

import org.jspecify.annotations.NullMarked;
