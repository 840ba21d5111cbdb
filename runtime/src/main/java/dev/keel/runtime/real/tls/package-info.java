/**
 * TLS 1.3 for every listener and for the Java client: the certificate files, their checks and their
 * reloading. Netty does the protocol, with BoringSSL where that loads and otherwise with the JDK.
 */
@NullMarked
package dev.keel.runtime.real.tls;

import org.jspecify.annotations.NullMarked;
