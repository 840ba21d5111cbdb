package dev.keel.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An immutable slice of a byte array, so slicing and passing it on copy nothing. */
public final class Bytes {
  public static final Bytes EMPTY = wrap(new byte[0]);

  private final byte[] array;
  private final int offset;
  private final int length;

  private Bytes(byte[] array, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, array.length);
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  /** Takes over {@code array}, which the caller must not change afterwards. */
  public static Bytes wrap(byte[] array) {
    return new Bytes(array, 0, array.length);
  }

  public static Bytes wrap(byte[] array, int offset, int length) {
    return new Bytes(array, offset, length);
  }

  public static Bytes utf8(String text) {
    return wrap(text.getBytes(UTF_8));
  }

  /** The backing array, for reading only, from {@link #offset()}. */
  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  public Bytes slice(int from, int sliceLength) {
    Objects.checkFromIndexSize(from, sliceLength, length);
    return new Bytes(array, offset + from, sliceLength);
  }

  /** A buffer over these bytes, for reading only, whose position 0 is the first of them. */
  public ByteBuffer buffer() {
    return ByteBuffer.wrap(array, offset, length).slice();
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  public String toUtf8() {
    return new String(array, offset, length, UTF_8);
  }

  /** Empty if the bytes are not UTF-8, where {@link #toUtf8} puts U+FFFD in their place. */
  public Optional<String> asText() {
    String text = toUtf8();
    return text.indexOf(0xFFFD) < 0 || utf8(text).equals(this)
        ? Optional.of(text)
        : Optional.empty();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes that
        && Arrays.equals(
            array, offset, offset + length, that.array, that.offset, that.offset + that.length);
  }

  @Override
  public int hashCode() {
    return buffer().hashCode();
  }

  @Override
  public String toString() {
    return length + " bytes";
  }
}
