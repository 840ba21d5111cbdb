/** Keel's HTTP API as an outside program would use it, in the terms of the recorded clients. */
@NullMarked
package dev.keel.lab.cluster.chaos.http;

import org.jspecify.annotations.NullMarked;
