package dev.keel.lab.benchmark.keel;

import dev.keel.cli.certs.CertificateDirectory;
import dev.keel.lab.benchmark.fleet.Namespaces;
import dev.keel.lab.benchmark.system.SystemUnderTest.Site;
import dev.keel.runtime.real.tls.TlsContext;
import dev.keel.runtime.real.tls.TlsFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;

/** The certificates of one run with TLS. Its CA exists once the first broker has its flags. */
public final class LabTls {
  private static final Duration LIFETIME = Duration.ofDays(30);

  private final CertificateDirectory certificates;

  public LabTls(Path directory) {
    this.certificates = new CertificateDirectory(directory);
  }

  /** For Keel's own clients. */
  public TlsContext trust() {
    try {
      return TlsContext.trusting(Files.readString(certificates.ca()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For the JDK's HTTP client. */
  public SSLContext trustForHttp() {
    try {
      var builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      return ((JdkSslContext) builder.trustManager(certificates.ca().toFile()).build()).context();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Issues a certificate for a site. Sites on loopback share one, as they share their address. */
  List<String> flagsFor(Site site) {
    List<String> hosts =
        site.listenOn().equals(site.host())
            ? List.of(site.host())
            : Namespaces.addressesOf(site.host());
    TlsFiles files = certificates.issue(hosts, LIFETIME);
    return List.of(
        "--tls-cert", files.certificate().toString(),
        "--tls-key", files.key().toString(),
        "--tls-ca", files.ca().toString());
  }
}
