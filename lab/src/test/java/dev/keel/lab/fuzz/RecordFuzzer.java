package dev.keel.lab.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.client.RecordId;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.KeelException;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.BatchFlags;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.record.Zstandard;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * Packed records, their zstd form, and the text that applications pass back: cursors, ids and
 * access tokens.
 */
final class RecordFuzzer implements Fuzzer {
  private final ValueGenerator values = new ValueGenerator();

  RecordFuzzer() {
    values.learn(StepFunction.over(new KeyRange(0, KeyRange.SPACE / 2), 7));
  }

  @Override
  public void run(FuzzInput input) {
    try {
      switch (input.below(7)) {
        case 0 -> scan(BatchFlags.packed(input.below(3), Bytes.wrap(input.rest())));
        case 1 -> scan(BatchFlags.packed(BatchFlags.ZSTD, patchedZstd(input)));
        case 2 -> use(DecodedCursor.parse(withChecksum(input.rest())));
        case 3 ->
            values
                .generate(DecodedCursor.class, input)
                .ifPresent(cursor -> use(DecodedCursor.parse(cursor.toString())));
        case 4 -> Start.parse(new String(input.rest(), UTF_8));
        case 6 -> AccessSecret.parse(new String(input.rest(), UTF_8));
        default -> parseId(new String(input.rest(), UTF_8));
      }
    } catch (KeelException refused) {
      // The only way in which any of these may fail.
    }
  }

  private static void parseId(String text) {
    try {
      var unused = RecordId.parse(text);
    } catch (IllegalArgumentException refused) {
      // As its documentation says.
    }
  }

  private static Bytes patchedZstd(FuzzInput input) {
    String text = new String(input.bytes(input.below(256)), UTF_8) + "keel";
    byte[] compressed =
        Zstandard.compress(Bytes.utf8(text.repeat(1 + 600 / text.length())))
            .orElse(Bytes.utf8(text))
            .toArray();
    while (input.hasMore()) {
      input.patch(compressed, 0, compressed.length);
    }
    return Bytes.wrap(compressed);
  }

  private static void scan(Bytes packed) {
    for (RecordScanner scanner = new RecordScanner(packed); scanner.next(); ) {
      var record = scanner.record();
      RecordPacker packer = new RecordPacker(0);
      packer.add(record);
      RecordScanner again = new RecordScanner(packer.finish());
      if (!again.next() || again.keyHash() != scanner.keyHash() || !again.record().equals(record)) {
        throw new AssertionError("A record changes when it is packed again: " + record);
      }
    }
  }

  private static String withChecksum(byte[] body) {
    ByteBuffer bytes = ByteBuffer.allocate(1 + body.length + Integer.BYTES).put((byte) 1).put(body);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 0, bytes.position());
    bytes.putInt((int) checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
  }

  private static void use(DecodedCursor cursor) {
    StepFunction highest = StepFunction.NONE;
    for (StepFunction positions : cursor.positions().values()) {
      highest = highest.max(positions);
      if (positions.exceeds(highest)
          || positions.present().stream()
              .anyMatch(step -> positions.at(step.from()) != step.value())) {
        throw new AssertionError("A cursor contradicts itself: " + positions);
      }
    }
  }
}
