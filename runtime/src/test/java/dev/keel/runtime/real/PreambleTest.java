package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.runtime.Plane;
import io.netty.buffer.ByteBufUtil;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Golden bytes: any change to these is incompatible. */
class PreambleTest {
  @Test
  void aPreambleIsTheMagicTheVersionAndThePlane() {
    assertThat(
            Stream.of(Plane.CONTROL, Plane.DATA, Plane.CLIENTS)
                .map(Preamble::of)
                .map(ByteBufUtil::hexDump))
        .containsExactly("4b45454c0300", "4b45454c0301", "4b45454c0302");
  }
}
