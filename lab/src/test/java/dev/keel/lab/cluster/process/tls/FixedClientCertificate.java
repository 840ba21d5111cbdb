package dev.keel.lab.cluster.process.tls;

import dev.keel.runtime.real.tls.TlsFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509ExtendedKeyManager;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** Presents its certificate even when the server asks for another CA's, as the JDK's would not. */
final class FixedClientCertificate extends X509ExtendedKeyManager {
  private static final String ALIAS = "only";

  private final X509Certificate certificate;
  private final PrivateKey key;

  FixedClientCertificate(TlsFiles identity) throws IOException {
    this.certificate = certificateIn(identity.certificate());
    this.key = keyIn(identity.key());
  }

  static X509Certificate certificateIn(Path file) throws IOException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate((X509CertificateHolder) firstIn(file));
    } catch (CertificateException e) {
      throw new IOException(e);
    }
  }

  static PrivateKey keyIn(Path file) throws IOException {
    return new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) firstIn(file));
  }

  private static Object firstIn(Path file) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      return parser.readObject();
    }
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return ALIAS;
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return ALIAS;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return new X509Certificate[] {certificate};
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return key;
  }
}
