package dev.keel.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.cli.records.RecordLineReader.Format;
import dev.keel.common.NewRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordLineReaderTest {
  @Test
  void inRawInputTheFirstTabEndsTheKeyAndOnlyALineFeedEndsTheValue() throws IOException {
    assertThat(read("k\tv\tw\r\nalone\n\nk\t\nunended".getBytes(UTF_8), 100, Format.RAW))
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

  @ParameterizedTest
  @ValueSource(strings = {"k\tv\nk\tw", "\uFEFFk\tv\r\nk\tw\r\n", "\nk\tv\r\n\r\n\uFEFFk\tw\n  \n"})
  void textGivesTheSameRecordsHoweverItWasSaved(String text) throws IOException {
    assertThat(read(text, 2)).containsExactly(NewRecord.of("k", "v"), NewRecord.of("k", "w"));
  }

  @Test
  void aLoneTabIsAnEmptyRecord() throws IOException {
    assertThat(read("\t\n", 100)).containsExactly(NewRecord.of("", ""));
  }

  @Test
  void jsonMayBeSavedOnWindows() throws IOException {
    byte[] saved = "\uFEFF\r\n{\"key\":\"k\",\"value\":\"v\"}\r\n".getBytes(UTF_8);

    assertThat(read(saved, 100, Format.JSON)).containsExactly(NewRecord.of("k", "v"));
  }

  @ParameterizedTest
  @CsvSource({"UTF-16, v", "UTF-16LE, v", "UTF-16BE, v", "windows-1252, café"})
  void anotherEncodingIsRefused(Charset encoding, String value) {
    assertThatThrownBy(() -> read(("k\t" + value + "\n").getBytes(encoding), 100, Format.TEXT))
        .hasMessageContainingAll("save it as UTF-8", "--input raw");
  }

  @Test
  void linesThatEndInCarriageReturnsAreNotTakenForOne() {
    assertThatThrownBy(() -> read("k\tv\rk\tw\r", 100)).hasMessageContaining("carriage return");
  }

  private static List<NewRecord> read(String text, int maxRecordBytes) throws IOException {
    return read(text.getBytes(UTF_8), maxRecordBytes, Format.TEXT);
  }

  private static List<NewRecord> read(byte[] input, int maxRecordBytes, Format format)
      throws IOException {
    var lines = new RecordLineReader(new ByteArrayInputStream(input), maxRecordBytes, format);
    List<NewRecord> records = new ArrayList<>();
    for (NewRecord record = lines.next(); record != null; record = lines.next()) {
      records.add(record);
    }
    return records;
  }
}
