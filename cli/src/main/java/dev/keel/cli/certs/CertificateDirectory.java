package dev.keel.cli.certs;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.keel.cli.terminal.CommandException;
import dev.keel.runtime.real.text.SavedText;
import dev.keel.runtime.real.tls.TlsFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A directory with a cluster's CA, and a certificate and a key for each broker. */
public record CertificateDirectory(Path path) {
  public Path ca() {
    return path.resolve("ca.pem");
  }

  public Path caKey() {
    return path.resolve("ca-key.pem");
  }

  /**
   * Writes a new key and certificate for a broker, after making a CA if the directory has none.
   *
   * @param hosts the broker's host names and IP addresses, of which the first names the files
   */
  public TlsFiles issue(List<String> hosts, Duration lifetime) {
    String name = "broker-" + hosts.getFirst().replace("*", "all");
    var files = new TlsFiles(ca(), path.resolve(name + ".pem"), path.resolve(name + "-key.pem"));
    try {
      CertificateAuthority authority =
          Files.exists(ca()) || Files.exists(caKey()) ? readCa() : createCa();
      KeyPair keys = CertificateAuthority.newKeyPair();
      X509CertificateHolder certificate =
          authority.issueToBroker(keys.getPublic(), hosts, lifetime);
      write(files.key(), keys.getPrivate());
      write(files.certificate(), certificate);
      return files;
    } catch (IOException | GeneralSecurityException e) {
      throw new CommandException("Cannot make certificates in " + path + ": " + e + ".");
    }
  }

  private CertificateAuthority createCa() throws IOException, GeneralSecurityException {
    Files.createDirectories(path);
    CertificateAuthority authority = CertificateAuthority.create();
    write(caKey(), authority.key());
    write(ca(), authority.certificate());
    return authority;
  }

  /** While a CA is being replaced, the file holds two. */
  private CertificateAuthority readCa() throws IOException, GeneralSecurityException {
    List<X509CertificateHolder> certificates = read(ca(), X509CertificateHolder.class);
    PrivateKey key =
        new JcaPEMKeyConverter().getPrivateKey(read(caKey(), PrivateKeyInfo.class).getFirst());
    for (X509CertificateHolder certificate : certificates) {
      var authority = new CertificateAuthority(certificate, key);
      if (authority.keyMatches()) {
        return authority;
      }
    }
    throw new CommandException(
        caKey()
            + " is not the key of any CA in "
            + ca()
            + ": restore the pair, or choose a new --dir.");
  }

  private static <T> List<T> read(Path file, Class<T> type) throws IOException {
    List<T> found = new ArrayList<>();
    if (Files.exists(file)) {
      try (var parser = new PEMParser(new StringReader(SavedText.read(file)))) {
        for (Object next = parser.readObject(); next != null; next = parser.readObject()) {
          if (type.isInstance(next)) {
            found.add(type.cast(next));
          }
        }
      }
    }
    if (found.isEmpty()) {
      throw new CommandException(
          "Signing needs the "
              + file
              + " that keel certs wrote: restore it, or choose a new --dir.");
    }
    return found;
  }

  private static void write(Path file, PrivateKey key) throws IOException {
    write(file, new PemObject("PRIVATE KEY", key.getEncoded()), "rw-------");
  }

  private static void write(Path file, X509CertificateHolder certificate) throws IOException {
    write(file, new PemObject("CERTIFICATE", certificate.getEncoded()), "rw-r--r--");
  }

  /** A temporary file is born with mode 0600, and a broker never reads half of a renamed one. */
  private static void write(Path file, PemObject content, String mode) throws IOException {
    Path temporary = Files.createTempFile(file.toAbsolutePath().getParent(), ".keel-", ".tmp");
    try (var writer = new PemWriter(Files.newBufferedWriter(temporary))) {
      writer.writeObject(content);
    }
    Files.setPosixFilePermissions(temporary, PosixFilePermissions.fromString(mode));
    Files.move(temporary, file, ATOMIC_MOVE);
  }
}
