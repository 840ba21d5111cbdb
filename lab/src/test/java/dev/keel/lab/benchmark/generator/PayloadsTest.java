package dev.keel.lab.benchmark.generator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.WorkloadFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PayloadsTest {
  private final Population population =
      Population.of(
          WorkloadFile.parse(
              """
      {"topics": 2, "phases": [{"seconds": 1, "rate": 1}, {"seconds": 1, "rate": 1}]}"""));
  private final Payloads payloads = new Payloads(population);
  private final Payloads.Event event = new Payloads.Event(77, 1, 5, 123_456);
  private final byte[] key = payloads.key(1, 5);
  private final byte[] value = payloads.value(event, key, 3, 96);

  @Test
  void aRecordIsRecognisedOnlyInItsOwnTopicUnderItsOwnKey() {
    assertThat(recognise(1, key, value)).isEqualTo(event);
    assertThat(recognise(0, key, value)).isNull();
    assertThat(recognise(1, payloads.key(1, 6), value)).isNull();
  }

  @Test
  void anyChangedOrMissingByteIsNoticed() {
    for (int i = 0; i < value.length; i++) {
      byte[] changed = value.clone();
      changed[i] ^= 1;
      assertThat(recognise(1, key, changed)).isNull();
      assertThat(recognise(1, key, Arrays.copyOf(value, i))).isNull();
    }
  }

  private Payloads.@Nullable Event recognise(int topic, byte[] itsKey, byte[] itsValue) {
    return payloads.recognise(
        payloads.numberOf(population.topics().get(topic).name()),
        ByteBuffer.wrap(itsKey),
        ByteBuffer.wrap(itsValue));
  }
}
