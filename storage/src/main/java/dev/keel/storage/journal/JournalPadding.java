package dev.keel.storage.journal;

import dev.keel.storage.format.ChunkWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * A journal entry that fills the last page of a group. The device writes that whole page anyway,
 * and would otherwise write it again with the next group.
 */
public record JournalPadding(int sizeBytes) implements JournalEntry {
  /** Every byte is this tag, which no other entry has. */
  private static final byte TAG = 0;

  private static final ByteBuffer ZEROS = ByteBuffer.allocate(JournalSettings.DEVICE_PAGE_BYTES);

  /**
   * Small groups get none, so that padding at most doubles the journal's length. Nor do groups for
   * whose sake the file may be retained, where padding would take space for as long as the records.
   */
  static Optional<JournalPadding> after(List<JournalUnit> group, long startOffset, int pageBytes) {
    long bytes = 0;
    long keepableBytes = 0;
    for (JournalUnit unit : group) {
      bytes += JournalUnitHeader.BYTES + unit.bodyBytes();
      for (JournalEntry entry : unit.entries()) {
        keepableBytes += entry instanceof ChangeBatch changes ? changes.keepableBytes() : 0;
      }
    }
    int rest = Math.floorMod(-(startOffset + bytes), pageBytes);
    return rest == 0 || rest > bytes || JournalFileMap.isWorthKeeping(keepableBytes, bytes)
        ? Optional.empty()
        : Optional.of(new JournalPadding(rest));
  }

  public static boolean isNextIn(ByteBuffer in) {
    return in.get(in.position()) == TAG;
  }

  /** Takes the rest of the unit, since padding is its last entry. */
  public static JournalPadding get(ByteBuffer in) {
    var padding = new JournalPadding(in.remaining());
    in.position(in.limit());
    return padding;
  }

  @Override
  public void put(ChunkWriter out) {
    out.put(ZEROS, 0, sizeBytes);
  }
}
