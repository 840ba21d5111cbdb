package dev.keel.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.cli.terminal.HumanUnit;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.gateway.api.NewRecordJson;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.runtime.real.text.SavedText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads lines as records. */
final class RecordLineReader {
  enum Format {
    /** {@code KEY<tab>VALUE} in UTF-8, as any editor saves it. Blank lines are passed over. */
    TEXT,
    /** {@code KEY<tab>VALUE}. Nothing is decoded, so any bytes pass. */
    RAW,
    /** What {@code keel consume --json} prints. Blank lines are passed over. */
    JSON
  }

  /** JSON can spell a byte in six, and has each header twice. */
  private static final int JSON_GROWTH = 12;

  /** More than the names of a record's fields, and those of its headers' fields. */
  private static final int JSON_FRAMING_BYTES = 64 << 10;

  /** A byte order mark, a tab and a carriage return. */
  private static final int TEXT_FRAMING_BYTES = 5;

  private final Format format;
  private final InputStream input;
  private final int maxRecordBytes;
  private final byte[] buffer = new byte[64 << 10];
  private int position;
  private int limit;
  private long lineNumber;

  RecordLineReader(InputStream input, int maxRecordBytes, Format format) {
    this.format = format;
    this.input = input;
    this.maxRecordBytes = maxRecordBytes;
  }

  /** The next record, or null at the end. */
  @Nullable NewRecord next() throws IOException {
    byte[] line = format == Format.RAW ? nextLine() : nextTextLine();
    if (line == null) {
      return null;
    }
    NewRecord record =
        format == Format.JSON ? NewRecordJson.ofLine(Bytes.wrap(line)) : ofText(line);
    if (RecordPacker.sizeOf(record) > maxRecordBytes) {
      throw tooLarge();
    }
    return record;
  }

  /** The number of the line that {@link #next} last returned or refused, from 1. */
  long lineNumber() {
    return lineNumber;
  }

  /** Any line may have a byte order mark, since files may have been joined. */
  private byte @Nullable [] nextTextLine() throws IOException {
    for (byte[] line; (line = nextLine()) != null; ) {
      String saved = decode(line);
      String text =
          saved.substring(
              saved.startsWith(SavedText.BYTE_ORDER_MARK) ? 1 : 0,
              saved.length() - (saved.endsWith("\r") ? 1 : 0));
      if (text.contains("\r")) {
        throw notText("A line has a carriage return inside it: end lines with LF or CRLF");
      }
      // A lone tab is how an empty record is printed.
      if (!text.isBlank() || (format == Format.TEXT && text.contains("\t"))) {
        return text.getBytes(UTF_8);
      }
    }
    return null;
  }

  private String decode(byte[] line) {
    try {
      return SavedText.decode(line);
    } catch (CharacterCodingException e) {
      throw notText("The input is binary, or in UTF-16 or another encoding: save it as UTF-8");
    }
  }

  private KeelException notText(String advice) {
    String other = format == Format.TEXT ? ", or pass its bytes unchanged with --input raw" : "";
    return KeelException.refused(ErrorCode.BAD_REQUEST, advice + other + ".");
  }

  /** A line that is too large is never held whole. */
  private byte @Nullable [] nextLine() throws IOException {
    lineNumber++;
    long maxLineBytes =
        format == Format.JSON
            ? (long) JSON_GROWTH * maxRecordBytes + JSON_FRAMING_BYTES
            : (long) maxRecordBytes + TEXT_FRAMING_BYTES;
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    while (line.size() <= maxLineBytes) {
      if (position == limit && !fill()) {
        return line.size() == 0 ? null : line.toByteArray();
      }
      int end = indexOf('\n', buffer, position, limit);
      line.write(buffer, position, end - position);
      position = Math.min(end + 1, limit);
      if (end < limit) {
        return line.toByteArray();
      }
    }
    throw tooLarge();
  }

  private boolean fill() throws IOException {
    position = 0;
    limit = Math.max(0, input.read(buffer));
    return limit > 0;
  }

  private static NewRecord ofText(byte[] line) {
    int tab = indexOf('\t', line, 0, line.length);
    Bytes all = Bytes.wrap(line);
    return tab == line.length
        ? new NewRecord(Bytes.EMPTY, all, Map.of())
        : new NewRecord(all.slice(0, tab), all.slice(tab + 1, line.length - tab - 1), Map.of());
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
