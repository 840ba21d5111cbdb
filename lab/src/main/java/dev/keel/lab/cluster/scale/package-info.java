/**
 * Hundreds of simulated brokers with their clients, on machines where every packet and every
 * connection costs CPU time. It shows whether trouble ends when its cause does.
 */
@NullMarked
package dev.keel.lab.cluster.scale;

import org.jspecify.annotations.NullMarked;
