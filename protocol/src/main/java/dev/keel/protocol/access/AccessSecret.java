package dev.keel.protocol.access;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a caller presents to use an access token. Only {@link #reveal} shows the key.
 *
 * @param id the token's number, or {@link #BOOTSTRAP_ID}
 * @param key 256 random bits, so one round of SHA-256 suffices to store it
 */
public record AccessSecret(long id, Bytes key) {
  /** The id of the bootstrap token, which is in a file of each broker and not in the root group. */
  public static final long BOOTSTRAP_ID = 0;

  public static final Failure MALFORMED =
      Failure.refused(
          ErrorCode.UNAUTHENTICATED,
          "That is not an access token: pass one exactly as 'keel token create' printed it.");

  private static final int KEY_BYTES = 32;
  private static final Pattern TEXT = Pattern.compile("keel_(\\d{1,18})_([A-Za-z0-9_-]{43})");

  /** {@code random} must be cryptographically strong. */
  public static AccessSecret generate(long id, RandomGenerator random) {
    byte[] key = new byte[KEY_BYTES];
    random.nextBytes(key);
    return new AccessSecret(id, Bytes.wrap(key));
  }

  /** Reads what {@link #reveal} wrote, or throws {@link #MALFORMED}. */
  public static AccessSecret parse(String text) {
    Matcher parts = TEXT.matcher(text.replace("\uFEFF", "").strip());
    if (!parts.matches()) {
      throw MALFORMED.toException();
    }
    return new AccessSecret(
        Long.parseLong(parts.group(1)), Bytes.wrap(Base64.getUrlDecoder().decode(parts.group(2))));
  }

  public String reveal() {
    return "keel_"
        + id
        + "_"
        + Base64.getUrlEncoder().withoutPadding().encodeToString(key.toArray());
  }

  /** What brokers store in place of the key. */
  public Bytes hash() {
    try {
      return Bytes.wrap(MessageDigest.getInstance("SHA-256").digest(key.toArray()));
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** A secret for one purpose, from which this one cannot be computed. */
  public AccessSecret derive(String purpose) {
    return new AccessSecret(id, new Hmac(key).sign(Bytes.utf8(purpose)));
  }

  @Override
  public String toString() {
    return "keel_" + id + "_(hidden)";
  }
}
