package dev.keel.runtime.real.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Tells a broker's certificate from any other that the same CA has signed, since a company's CA
 * signs for other services too.
 */
public final class BrokerCertificates {
  /** A broker's certificate has this URI among its subject alternative names. */
  public static final String URI = "keel://broker";

  /** The type of such a name, in RFC 5280. */
  private static final int URI_NAME = 6;

  private BrokerCertificates() {}

  /** Whether the other end of a finished handshake has proved that it is a broker. */
  public static boolean isPeerABroker(SSLSession session) {
    try {
      var certificate = (X509Certificate) session.getPeerCertificates()[0];
      // A resumed session skips verification, and the certificate may have expired since.
      certificate.checkValidity();
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return names != null && names.contains(List.of(URI_NAME, URI));
    } catch (SSLPeerUnverifiedException | CertificateException noneOrInvalid) {
      return false;
    }
  }
}
