package dev.keel.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.stream.IntStream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class BatchDecoderTest {
  private final BatchDecoder decoder = new BatchDecoder(1 << 20);

  @Test
  void aRecordWithTooManyHeadersIsToldSo() {
    byte[] empty = {};
    Header[] headers =
        IntStream.range(0, 1001)
            .mapToObj(i -> new RecordHeader("h" + i, empty))
            .toArray(Header[]::new);
    var batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, empty, empty, headers));

    assertThatThrownBy(() -> decode(batch))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessage("A record may have at most 1000 headers.");
  }

  @Test
  void aBatchThatOthersHaveCrowdedOutMayBeRetried() {
    assertThatThrownBy(() -> decode(zeros(17, 1_000_000)))
        .isInstanceOf(RecordTooLargeException.class);

    assertThatThrownBy(() -> decode(zeros(1, 1))).isInstanceOf(RetriableException.class);
  }

  @Test
  void andSoMayOneThatIsBeyondTheirNumberOfRecords() {
    decode(zeros(200_000, 1));

    assertThatThrownBy(() -> decode(zeros(1, 1))).isInstanceOf(RetriableException.class);
  }

  private DecodedBatch decode(MemoryRecords batch) {
    return decoder.decode(
        batch,
        false,
        (refusal, index) -> {
          throw refusal;
        });
  }

  private static MemoryRecords zeros(int records, int bytesEach) {
    var record = new SimpleRecord(0, new byte[0], new byte[bytesEach]);
    return MemoryRecords.withRecords(
        Compression.gzip().build(),
        Collections.nCopies(records, record).toArray(SimpleRecord[]::new));
  }
}
