package dev.keel.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.NewRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordLineReaderTest {
  @Test
  void theFirstTabEndsTheKeyAndOnlyALineFeedEndsTheValue() throws IOException {
    assertThat(read("k\tv\tw\r\nalone\n\nk\t\nunended", 100))
        .containsExactly(
            NewRecord.of("k", "v\tw\r"),
            NewRecord.of("", "alone"),
            NewRecord.of("", ""),
            NewRecord.of("k", ""),
            NewRecord.of("", "unended"));
  }

  @Test
  void aRecordMayFillTheLimitAndSpanManyReads() throws IOException {
    String value = "v".repeat(199_999);

    assertThat(read("k\t" + value + "\n", 200_000)).containsExactly(NewRecord.of("k", value));
    assertThatThrownBy(() -> read("kk" + value + "\n", 200_000)).hasMessageContaining("too large");
  }

  @Test
  void anEndlessLineIsRefused() {
    InputStream zeros =
        new ByteArrayInputStream(new byte[0]) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            return length;
          }
        };

    assertThatThrownBy(new RecordLineReader(zeros, 1 << 20, RecordLineReader.Format.TEXT)::next)
        .hasMessageContaining("within 1MiB");
  }

  private static List<NewRecord> read(String text, int maxRecordBytes) throws IOException {
    RecordLineReader lines =
        new RecordLineReader(
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            maxRecordBytes,
            RecordLineReader.Format.TEXT);
    List<NewRecord> records = new ArrayList<>();
    for (NewRecord record = lines.next(); record != null; record = lines.next()) {
      records.add(record);
    }
    return records;
  }
}
