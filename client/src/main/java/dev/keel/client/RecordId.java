package dev.keel.client;

import java.nio.ByteBuffer;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * A record's identity, which is the same for every reader and never changes. A sink that stores the
 * id with the record's effect can deduplicate redeliveries.
 */
public final class RecordId {
  private final long topic;
  private final int keyHash;
  private final long position;

  /** Applications get ids from records, or from {@link #parse}. */
  public RecordId(long topic, long keyHash, long position) {
    this.topic = topic;
    this.keyHash = (int) keyHash;
    this.position = position;
  }

  /**
   * Reads what {@link #toString} wrote, which is also the {@code id} of a record read over HTTP.
   */
  public static RecordId parse(String text) {
    if (!text.matches("[\\w-]{27}")) {
      throw new IllegalArgumentException("'" + text + "' is not a record's id.");
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    return new RecordId(bytes.getLong(), bytes.getInt(), bytes.getLong());
  }

  public byte[] toBytes() {
    return ByteBuffer.allocate(20).putLong(topic).putInt(keyHash).putLong(position).array();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordId that
        && topic == that.topic
        && keyHash == that.keyHash
        && position == that.position;
  }

  @Override
  public int hashCode() {
    return 31 * keyHash + Long.hashCode(topic + position);
  }

  /** URL-safe text. */
  @Override
  public String toString() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(toBytes());
  }
}
