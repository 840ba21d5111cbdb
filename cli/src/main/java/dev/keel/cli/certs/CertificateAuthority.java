package dev.keel.cli.certs;

import dev.keel.runtime.real.tls.BrokerCertificates;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A CA's certificate and key. All keys are ECDSA on P-256: cheap to sign with, and known to all.
 */
record CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
  private static final String ALGORITHM = "SHA256withECDSA";
  private static final Duration CA_LIFETIME = Duration.ofDays(3650);

  /** A certificate is valid from this long ago, for machines whose clocks are behind. */
  private static final Duration BACKDATING = Duration.ofHours(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  static KeyPair newKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  static CertificateAuthority create() throws GeneralSecurityException, IOException {
    KeyPair keys = newKeyPair();
    // The old and the new CA are trusted together during a rotation, so their names differ.
    var name = new X500Name("CN=Keel CA " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
    X509v3CertificateBuilder builder =
        builder(name, name, keys.getPublic(), CA_LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new CertificateAuthority(sign(builder, keys.getPrivate()), keys.getPrivate());
  }

  /** Whether the certificate verifies what the key signs. */
  boolean keyMatches() throws GeneralSecurityException {
    Signature signature = Signature.getInstance(ALGORITHM);
    signature.initSign(key);
    byte[] signed = signature.sign();
    try {
      signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(
          new JcaX509CertificateConverter().getCertificate(certificate).getPublicKey());
      return signature.verify(signed);
    } catch (InvalidKeyException | SignatureException e) {
      return false; // Its key is of another kind, or on another curve.
    }
  }

  /** A broker presents the one certificate both when it accepts a connection and when it dials. */
  X509CertificateHolder issueToBroker(PublicKey subject, List<String> hosts, Duration lifetime)
      throws GeneralSecurityException, IOException {
    List<GeneralName> names = new ArrayList<>();
    for (String host : hosts) {
      names.add(
          new GeneralName(
              IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host));
    }
    names.add(new GeneralName(GeneralName.uniformResourceIdentifier, BrokerCertificates.URI));
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    return sign(
        builder(certificate.getSubject(), new X500Name("CN=Keel broker"), subject, lifetime)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(names.toArray(GeneralName[]::new)))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo())),
        key);
  }

  private static X509v3CertificateBuilder builder(
      X500Name issuer, X500Name name, PublicKey subject, Duration lifetime)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(lifetime)),
            name,
            subject)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(subject));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder builder, PrivateKey signer)
      throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder(ALGORITHM).build(signer));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("the CA's key is not an ECDSA key", e);
    }
  }
}
