/**
 * Keel as a system under test: brokers run by {@code bin/keel}, driven through the real Java
 * client.
 */
@NullMarked
package dev.keel.lab.benchmark.keel;

import org.jspecify.annotations.NullMarked;
