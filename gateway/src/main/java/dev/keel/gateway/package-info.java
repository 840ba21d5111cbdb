/** The HTTP API that every broker serves. It knows the cluster only through the Java client. */
@NullMarked
package dev.keel.gateway;

import org.jspecify.annotations.NullMarked;
