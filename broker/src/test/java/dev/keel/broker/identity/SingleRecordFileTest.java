package dev.keel.broker.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.codec.Codec;
import dev.keel.simulator.World;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Golden bytes: any change to these is incompatible. */
class SingleRecordFileTest {
  record Sample(long number) {}

  @Test
  void theFileIsAChecksumAVersionAndTheRecord() {
    var disk = new World(1).addMachine("broker").disk();
    new SingleRecordFile<>("sample", 2, Codec.of(Sample.class)).replace(disk, new Sample(3));

    assertThat(HexFormat.of().formatHex(disk.readAll("sample").orElseThrow().toArray()))
        .isEqualTo("a3f00ad7" + "00000002" + "0806");
  }
}
