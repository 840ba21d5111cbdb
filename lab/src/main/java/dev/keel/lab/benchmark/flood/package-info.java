/**
 * Floods a real cluster with hostile connections, and measures well-behaved clients beside them.
 */
package dev.keel.lab.benchmark.flood;
