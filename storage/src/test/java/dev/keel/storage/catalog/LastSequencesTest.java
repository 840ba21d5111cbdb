package dev.keel.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.segment.ProducerId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LastSequencesTest {
  @Test
  void itKeepsWhatAMapWouldInTheSameOrderHoweverManyProducersThereAre() {
    var random = new SplittableRandom(1);
    var sequences = new LastSequences();
    Map<ProducerId, Long> model = new LinkedHashMap<>();
    for (long sequence = 0; sequence < 1_000; sequence++) {
      long producer = random.nextLong(200);
      sequences.put(producer, sequence);
      model.put(new ProducerId(producer), sequence);

      assertThat(sequences.toMap()).containsExactlyEntriesOf(model);
    }
  }
}
