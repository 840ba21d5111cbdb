package dev.keel.protocol.access;

import dev.keel.common.Bytes;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** HMAC-SHA256 under one key, for one thread. */
public final class Hmac {
  private static final String ALGORITHM = "HmacSHA256";

  private final Mac mac;

  public Hmac(Bytes key) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key.toArray(), ALGORITHM));
    } catch (GeneralSecurityException impossible) {
      throw new AssertionError(impossible);
    }
  }

  public Bytes sign(Bytes message) {
    mac.update(message.array(), message.offset(), message.length());
    return Bytes.wrap(mac.doFinal());
  }

  /** Compares in constant time. */
  public boolean verifies(Bytes message, Bytes signature) {
    return MessageDigest.isEqual(sign(message).toArray(), signature.toArray());
  }
}
