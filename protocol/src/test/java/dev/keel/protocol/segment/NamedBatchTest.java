package dev.keel.protocol.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamedBatchTest {
  private static final ProducerId NAME = ProducerId.named("feed");
  private static final Bytes RECORDS = Bytes.utf8("--records--").slice(2, 7);

  @Test
  void itKeepsItsNameItsNumbersAndItsRecords() {
    for (long[] numbers :
        List.of(
            new long[] {7},
            new long[] {7, 8, 9},
            new long[] {7, 9},
            new long[] {1, 2, 130, Long.MAX_VALUE - 1})) {
      Batch batch =
          new Batch(0, numbers.length, 0, NAME.in(1), numbers[numbers.length - 1], RECORDS)
              .named(NAME, numbers);

      assertThat(batch.sender()).isEqualTo(NAME);
      assertThat(batch.sequenceBounds()).isEqualTo(numbers);
      assertThat(batch.packedRecords()).isEqualTo(RECORDS);
    }
  }
}
