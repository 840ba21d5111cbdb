/**
 * Whole clusters, with their clients, on one thread from a seed. The code under test is the real
 * code.
 */
@NullMarked
package dev.keel.lab.cluster.harness;

import org.jspecify.annotations.NullMarked;
