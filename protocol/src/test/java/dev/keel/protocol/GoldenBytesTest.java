package dev.keel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.common.Header;
import dev.keel.common.NewRecord;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.TopicId;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Layouts and hashes that are written by hand. Any change to one of these is incompatible. */
class GoldenBytesTest {
  @Test
  void aRecordIsItsKeyHeadersAndValueEachBehindAVarintLength() {
    var packer = new RecordPacker(0);
    packer.add(new NewRecord(Bytes.utf8("k"), Bytes.utf8("v".repeat(130)), Map.of("h", "x")));

    assertThat(HexFormat.of().formatHex(packer.finish().toArray()))
        .isEqualTo("016b" + "0401680178" + "8201" + "76".repeat(130));
  }

  @Test
  void nullIsAZeroInTwoBytesAndAttributesFollowTheHeaders() {
    var packer = new RecordPacker(0);
    packer.add(
        NewRecord.tombstoneOf(Bytes.utf8("k"))
            .withHeaderList(List.of(new Header("h", null)))
            .withEventTime(300));

    assertThat(HexFormat.of().formatHex(packer.finish().toArray()))
        .isEqualTo("016b" + "08" + "01688000" + "0301ac02" + "8000");
  }

  @Test
  void aCursorIsAVersionABodyAndAChecksum() {
    var cursor = new DecodedCursor(Map.of(new TopicId(1), StepFunction.flat(5)), null);

    assertThat(cursor.toString()).isEqualTo("AQoMCgoIAhIGCgEAEgEKEFwFwA");
  }

  @Test
  void keysAndProducerNamesKeepTheirHashes() {
    assertThat(KeyRange.hash(Bytes.utf8("keel")) + " " + ProducerId.named("keel").value())
        .isEqualTo("1052356973 -4703533250175244012");
  }
}
