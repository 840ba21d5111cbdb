package dev.keel.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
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
    assertThat(new NewRecord(scanner.key(), scanner.value(), scanner.headers())).isEqualTo(record);
    assertThat(scanner.size()).isEqualTo(RecordPacker.sizeOf(record));
    assertThat(scanner.next()).isFalse();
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
