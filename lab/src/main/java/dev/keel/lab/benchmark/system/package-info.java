/** All that the load generator knows of a system under test. Keel and Kafka each implement it. */
@NullMarked
package dev.keel.lab.benchmark.system;

import org.jspecify.annotations.NullMarked;
