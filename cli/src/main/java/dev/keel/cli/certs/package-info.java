/** {@code keel certs}, which makes a cluster's CA and its brokers' certificates. */
@NullMarked
package dev.keel.cli.certs;

import org.jspecify.annotations.NullMarked;
