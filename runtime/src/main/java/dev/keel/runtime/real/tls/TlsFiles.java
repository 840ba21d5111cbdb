package dev.keel.runtime.real.tls;

import java.nio.file.Path;

/**
 * A broker's PEM files.
 *
 * @param ca the certificates of the CAs that it trusts: two, while one replaces the other
 * @param certificate its own certificate, followed by any intermediate ones
 * @param key its private key, in PKCS #8 and not encrypted
 */
public record TlsFiles(Path ca, Path certificate, Path key) {}
