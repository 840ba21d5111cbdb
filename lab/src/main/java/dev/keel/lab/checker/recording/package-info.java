/**
 * Clients that write down what they ask and are told, as a history. They have no thread or clock of
 * their own, so anything may drive them, on real processes or in the simulator.
 */
@NullMarked
package dev.keel.lab.checker.recording;

import org.jspecify.annotations.NullMarked;
