/**
 * One process of the load generator. It plays its share of a population's clients and records what
 * happens to them. It judges nothing: the traces of all the processes are judged together,
 * afterwards.
 */
@NullMarked
package dev.keel.lab.benchmark.generator;

import org.jspecify.annotations.NullMarked;
