package dev.keel.runtime.real.tls;

import io.netty.handler.ssl.SslContext;
import java.io.UncheckedIOException;
import java.util.List;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A broker's certificate, for all of its listeners and for its dials to other brokers. */
public final class BrokerTls implements TlsContext {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerTls.class);

  private final TlsFiles files;
  private final String host;
  private volatile SslContexts contexts;
  private List<PemFile> loaded;
  private String lastWarning = "";

  /**
   * Loads the files, and checks that other brokers would accept them.
   *
   * @param host the broker's advertised host, which the certificate must name
   * @throws UncheckedIOException with a plain sentence, if the files cannot be used
   */
  public BrokerTls(TlsFiles files, String host) {
    this.files = files;
    this.host = host;
    this.loaded = read(files);
    this.contexts = load(loaded, host);
  }

  /**
   * Gives new connections the files as they now are. Open connections stay as they were. Files that
   * fail the checks, as they do half way through a replacement, leave the last good ones in use.
   */
  public synchronized void reloadIfChanged() {
    try {
      List<PemFile> found = read(files);
      if (!found.equals(loaded)) {
        contexts = load(found, host);
        loaded = found;
        LOG.info("Reloaded the TLS certificate from {}.", files.certificate());
      }
      lastWarning = "";
    } catch (UncheckedIOException unusable) {
      String warning = String.valueOf(unusable.getMessage());
      if (!warning.equals(lastWarning)) {
        lastWarning = warning;
        LOG.warn("{} The TLS files that were last loaded stay in use.", warning);
      }
    }
  }

  @Override
  public SslContext dialer() {
    return contexts.dialer();
  }

  /** For the listener of Keel's protocol, which brokers and clients share. */
  public SslContext forKeel() {
    return new ReloadingSslContext(() -> contexts.keel());
  }

  /** For the listeners of HTTP and of Kafka's protocol. */
  public SslContext forGateway() {
    return new ReloadingSslContext(() -> contexts.gateway());
  }

  public SslContext forGrpc() {
    return new ReloadingSslContext(() -> contexts.grpc());
  }

  private static List<PemFile> read(TlsFiles files) {
    return List.of(
        PemFile.read(files.ca()), PemFile.read(files.certificate()), PemFile.read(files.key()));
  }

  private static SslContexts load(List<PemFile> pems, String host) {
    SslContexts made = SslContexts.ofBroker(pems.get(0), pems.get(1), pems.get(2));
    try {
      InMemoryHandshake.run(made.dialer(), made.keel(), host);
      return made;
    } catch (SSLException e) {
      throw new UncheckedIOException(
          "%s is no certificate for a broker at %s under the CA in %s: %s."
              .formatted(pems.get(1), host, pems.get(0), TlsContext.reasonFor(e)),
          e);
    }
  }
}
