package dev.keel.cli.records;

import dev.keel.cli.terminal.HumanUnit;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.protocol.record.RecordPacker;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads lines of {@code KEY<tab>VALUE} as records. It decodes nothing, so any bytes pass. */
final class RecordLineReader {
  private final InputStream input;
  private final int maxRecordBytes;
  private final byte[] buffer = new byte[64 << 10];
  private int position;
  private int limit;

  RecordLineReader(InputStream input, int maxRecordBytes) {
    this.input = input;
    this.maxRecordBytes = maxRecordBytes;
  }

  /** The next record, or null at the end. A line that is too large is never held whole. */
  @Nullable NewRecord next() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    while (line.size() <= maxRecordBytes + 1) { // The tab does not count.
      if (position == limit && !fill()) {
        return line.size() == 0 ? null : record(line.toByteArray());
      }
      int end = indexOf('\n', buffer, position, limit);
      line.write(buffer, position, end - position);
      position = Math.min(end + 1, limit);
      if (end < limit) {
        return record(line.toByteArray());
      }
    }
    throw tooLarge();
  }

  private boolean fill() throws IOException {
    position = 0;
    limit = Math.max(0, input.read(buffer));
    return limit > 0;
  }

  private NewRecord record(byte[] line) {
    int tab = indexOf('\t', line, 0, line.length);
    Bytes all = Bytes.wrap(line);
    NewRecord record =
        tab == line.length
            ? new NewRecord(Bytes.EMPTY, all, Map.of())
            : new NewRecord(all.slice(0, tab), all.slice(tab + 1, line.length - tab - 1), Map.of());
    if (RecordPacker.sizeOf(record) > maxRecordBytes) {
      throw tooLarge();
    }
    return record;
  }

  private KeelException tooLarge() {
    return KeelException.refused(
        ErrorCode.TOO_LARGE,
        "A record is too large: keep each within " + HumanUnit.BYTES.format(maxRecordBytes) + ".");
  }

  /** Gives {@code to} if there is none. */
  private static int indexOf(char wanted, byte[] bytes, int from, int to) {
    int index = from;
    while (index < to && bytes[index] != wanted) {
      index++;
    }
    return index;
  }
}
