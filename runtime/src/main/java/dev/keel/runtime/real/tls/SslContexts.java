package dev.keel.runtime.real.tls;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.time.Duration;
import javax.net.ssl.SSLException;

/**
 * Netty's contexts for one version of a broker's files.
 *
 * @param dialer presents the broker's certificate, and verifies the server's certificate and name
 * @param keel asks for a certificate, which brokers have and clients do not
 * @param gateway asks for none, since a browser would ask its user
 * @param grpc also negotiates HTTP/2
 */
record SslContexts(SslContext dialer, SslContext keel, SslContext gateway, SslContext grpc) {
  /** For how long a session ticket resumes a session, without a certificate's verification. */
  private static final Duration SESSION_LIFETIME = Duration.ofHours(2);

  private static final ApplicationProtocolConfig HTTP_2 =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_2);

  static SslContexts ofBroker(PemFile ca, PemFile certificate, PemFile key) {
    certificate.parse("certificates in PEM", SslContextBuilder.forClient()::trustManager);
    SslContextBuilder dialer = verifying(ca);
    key.parse(
        "a private key in PEM, as PKCS #8 with no password",
        parsed -> dialer.keyManager(certificate.open(), parsed));
    return new SslContexts(
        build(dialer),
        build(server(certificate, key).trustManager(ca.open()).clientAuth(ClientAuth.OPTIONAL)),
        build(server(certificate, key)),
        build(server(certificate, key).applicationProtocolConfig(HTTP_2)));
  }

  static SslContext ofClient(PemFile ca) {
    return build(verifying(ca));
  }

  private static SslContextBuilder verifying(PemFile ca) {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    ca.parse("certificates in PEM", builder::trustManager);
    return builder;
  }

  private static SslContextBuilder server(PemFile certificate, PemFile key) {
    return SslContextBuilder.forServer(certificate.open(), key.open());
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder.protocols("TLSv1.3").sessionTimeout(SESSION_LIFETIME.toSeconds()).build();
    } catch (SSLException e) {
      throw new UncheckedIOException(
          "The certificate and the key cannot be used together: " + TlsContext.reasonFor(e) + ".",
          e);
    }
  }
}
