package dev.keel.cli.certs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.keel.cli.terminal.CommandException;
import dev.keel.runtime.real.tls.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** While a CA is being replaced, the CA file holds the old one and the new. */
class CertificateDirectoryTest {
  private final CertificateDirectory old;
  private final CertificateDirectory current;
  private final TlsFiles files;

  CertificateDirectoryTest(@TempDir Path scratch) {
    old = new CertificateDirectory(scratch.resolve("old"));
    current = new CertificateDirectory(scratch.resolve("current"));
    issue(old);
    files = issue(current);
  }

  @Test
  void theIssuerIsTheCaWhoseKeySigns() throws IOException, GeneralSecurityException {
    X509Certificate ca = read(current.ca());
    Files.writeString(current.ca(), Files.readString(old.ca()) + Files.readString(current.ca()));

    X509Certificate issued = read(issue(current).certificate());

    issued.verify(ca.getPublicKey());
    assertThat(issued.getIssuerX500Principal()).isEqualTo(ca.getSubjectX500Principal());
  }

  @Test
  void aKeyOfNoCaThereIsRefusedAndTheBrokersFilesAreKept() throws IOException {
    String before = Files.readString(files.key()) + Files.readString(files.certificate());
    Files.writeString(current.ca(), Files.readString(old.ca()));

    assertThatExceptionOfType(CommandException.class)
        .isThrownBy(() -> issue(current))
        .withMessageContaining("ca-key.pem");
    assertThat(Files.readString(files.key()) + Files.readString(files.certificate()))
        .isEqualTo(before);
  }

  private static TlsFiles issue(CertificateDirectory directory) {
    return directory.issue(List.of("alpha"), Duration.ofDays(1));
  }

  private static X509Certificate read(Path file) throws IOException, GeneralSecurityException {
    try (InputStream in = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }
}
