package dev.keel.storage.journal;

import static dev.keel.protocol.Invariant.check;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.ChunkWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A journal entry that appends records to a group's Raft log, or replaces the log. */
public record RaftLogWrite(RaftLogKey key, boolean replaces, List<Bytes> records)
    implements JournalEntry {
  /** Every higher tag is a {@link SegmentChange}'s. */
  private static final int TAG = 1;

  private static final int REPLACES = 1;
  private static final int HAS_CHUNK = 2;

  public static boolean isNextIn(ByteBuffer in) {
    return in.get(in.position()) == TAG;
  }

  /** Copies what it takes. */
  public static RaftLogWrite get(ByteBuffer in) {
    check(in.get() == TAG, "a Raft log's write begins with its tag");
    VnodeId group = new VnodeId(in.getInt());
    int flags = in.get();
    long chunk = (flags & HAS_CHUNK) != 0 ? in.getLong() : 0;
    List<Bytes> records = new ArrayList<>();
    for (int left = in.getInt(); left > 0; left--) {
      records.add(Bytes.wrap(ChunkReader.getBytes(in, in.getInt()).toArray()));
    }
    return new RaftLogWrite(new RaftLogKey(group, chunk), (flags & REPLACES) != 0, records);
  }

  @Override
  public int sizeBytes() {
    int size = 2 * Byte.BYTES + 2 * Integer.BYTES + (key.isChunk() ? Long.BYTES : 0);
    for (Bytes record : records) {
      size += Integer.BYTES + record.length();
    }
    return size;
  }

  @Override
  public void put(ChunkWriter out) {
    out.putByte(TAG);
    out.putInt(key.group().value());
    out.putByte((replaces ? REPLACES : 0) | (key.isChunk() ? HAS_CHUNK : 0));
    if (key.isChunk()) {
      out.putLong(key.chunk());
    }
    out.putInt(records.size());
    records.forEach(out::putBytes);
  }
}
