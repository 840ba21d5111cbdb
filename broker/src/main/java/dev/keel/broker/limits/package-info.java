/**
 * The broker's durations and sizes that depend on each other, with their relations checked when
 * each class is loaded. A value that stands alone stays in the class that uses it.
 */
@NullMarked
package dev.keel.broker.limits;

import org.jspecify.annotations.NullMarked;
