package dev.keel.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.common.Header;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class RecordPackingTest {
  @Property
  void aRecordComesBackAsItWasPacked(
      @ForAll byte[] key, @ForAll byte[] value, @ForAll Map<String, String> headers) {
    NewRecord record = new NewRecord(Bytes.wrap(key), Bytes.wrap(value), headers);
    RecordPacker packer = new RecordPacker(0);
    packer.add(NewRecord.of("before", "it"));
    packer.add(record);
    RecordScanner scanner = new RecordScanner(packer.finish());

    assertThat(scanner.next()).isTrue();
    assertThat(scanner.next()).isTrue();
    assertThat(scanner.record()).isEqualTo(record);
    assertThat(scanner.record().headers()).isEqualTo(headers);
    assertThat(scanner.size()).isEqualTo(RecordPacker.sizeOf(record));
    assertThat(scanner.next()).isFalse();
  }

  @Property
  void nullsRepeatedHeadersAndAnEventTimeComeBackAndDoNotReachTheNextRecord(
      @ForAll Optional<byte[]> value,
      @ForAll @Size(max = 5) List<Optional<byte[]>> headers,
      @ForAll Optional<Long> eventTime) {
    NewRecord untimed =
        value
            .map(bytes -> new NewRecord(Bytes.EMPTY, Bytes.wrap(bytes), Map.of()))
            .orElse(NewRecord.tombstoneOf(Bytes.EMPTY))
            .withHeaderList(
                headers.stream()
                    .map(bytes -> new Header("", bytes.map(Bytes::wrap).orElse(null)))
                    .toList());
    NewRecord record = eventTime.map(untimed::withEventTime).orElse(untimed);
    RecordPacker packer = new RecordPacker(0);
    packer.add(record);
    packer.add(NewRecord.of("", ""));
    RecordScanner scanner = new RecordScanner(packer.finish());

    assertThat(scanner.next()).isTrue();
    assertThat(scanner.record()).isEqualTo(record);
    assertThat(scanner.size()).isEqualTo(RecordPacker.sizeOf(untimed));
    assertThat(scanner.next()).isTrue();
    assertThat(scanner.record()).isEqualTo(NewRecord.of("", ""));
  }

  @Test
  void theMapOfHeadersHasEachNamesLastValueIfThatIsText() {
    List<Header> headers =
        List.of(
            Header.of("hop", "a"),
            Header.of("hop", "\ufffd"),
            Header.of("trace", "stale"),
            new Header("trace", Bytes.wrap(new byte[] {-1})),
            new Header("flag", null));

    assertThat(Header.textsOf(headers)).isEqualTo(Map.of("hop", "\ufffd"));
  }

  @Test
  void attributesThatAreUnknownPaddedCutShortOrEmptyAreRefused() {
    for (String metadata : List.of("020140", "0403010000", "03020180", "0100")) {
      var scanner = new RecordScanner(Bytes.wrap(HexFormat.of().parseHex("00" + metadata + "00")));

      assertThat(scanner.next()).isTrue();
      assertThatThrownBy(scanner::size).as(metadata).isInstanceOf(KeelException.class);
    }
  }

  @Test
  void aRecordThatIsCutShortIsRefused() {
    RecordPacker packer = new RecordPacker(0);
    packer.add(NewRecord.of("key", "v".repeat(300)));
    Bytes whole = packer.finish();

    for (int length = 1; length < whole.length(); length++) {
      assertThatThrownBy(new RecordScanner(whole.slice(0, length))::next)
          .isInstanceOf(KeelException.class);
    }
  }
}
