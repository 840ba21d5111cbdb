package dev.keel.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class BatchDecoderTest {
  @Test
  void aRecordWithTooManyHeadersIsToldSo() {
    byte[] empty = {};
    Header[] headers =
        IntStream.range(0, 1001)
            .mapToObj(i -> new RecordHeader("h" + i, empty))
            .toArray(Header[]::new);
    var batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, empty, empty, headers));

    assertThatThrownBy(() -> new BatchDecoder(1 << 20).decode(batch))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessage("A record may have at most 1000 headers.");
  }
}
