package dev.keel.runtime.real.tls;

import dev.keel.common.Bytes;
import dev.keel.runtime.real.text.SavedText;
import io.netty.handler.ssl.SslContext;

/** The TLS of one process's connections in Keel's protocol. Any thread may use it. */
public sealed interface TlsContext permits TlsContext.Client, BrokerTls {
  /** A client verifies brokers, and has no certificate of its own. */
  record Client(SslContext dialer) implements TlsContext {}

  /**
   * Trusts only the CAs in a text in PEM.
   *
   * @throws java.io.UncheckedIOException with a plain sentence, if it holds none
   */
  static TlsContext trusting(String pem) {
    return new Client(
        SslContexts.ofClient(new PemFile("The CA to trust", Bytes.utf8(SavedText.tidy(pem)))));
  }

  /** The innermost cause of a failed handshake, which is the one that says what to mend. */
  static String reasonFor(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    return String.valueOf(cause.getMessage()).replaceFirst("\\.$", "");
  }

  /** Verifies a server's certificate, and that it names the host that was dialled. */
  SslContext dialer();
}
