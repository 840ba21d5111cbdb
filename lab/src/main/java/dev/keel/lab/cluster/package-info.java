/**
 * Tests of whole clusters. {@code harness} runs a cluster on the simulator. {@code simulation} and
 * {@code chaos} inject random faults under the same {@code traffic}, on the simulator and on real
 * processes. Among the tests, {@code scenario} has scripted cases on the simulator, by feature, and
 * {@code process} has those that need real processes.
 */
@NullMarked
package dev.keel.lab.cluster;

import org.jspecify.annotations.NullMarked;
