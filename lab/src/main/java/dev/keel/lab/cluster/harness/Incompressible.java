package dev.keel.lab.cluster.harness;

import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;

/**
 * Record values that zstd leaves as they are, for tests that count on the bytes that are stored.
 */
public final class Incompressible {
  private Incompressible() {}

  public static byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  /**
   * Seven random bits to a byte. It gains too little by itself, but two copies in a block do gain.
   */
  public static String text(int length) {
    byte[] bytes = bytes(length);
    for (int i = 0; i < length; i++) {
      bytes[i] &= Byte.MAX_VALUE;
    }
    return new String(bytes, StandardCharsets.US_ASCII);
  }
}
