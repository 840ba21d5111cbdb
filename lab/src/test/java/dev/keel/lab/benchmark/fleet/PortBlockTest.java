package dev.keel.lab.benchmark.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class PortBlockTest {
  @Test
  void blocksAvoidAnEphemeralRangeThatCoversThePreferredPort() {
    assertThat(PortBlock.candidates(23_000, EphemeralPorts.parse("16010\t65535\n")))
        .startsWith(15_980, 15_960)
        .allMatch(first -> first + PortBlock.SIZE <= 16_010);
  }

  @Test
  void andTheRangeThatANewNetworkNamespaceHas() {
    assertThat(PortBlock.candidates(32_740, new EphemeralPorts(50_000, 55_000)))
        .startsWith(32_740, 61_000);
  }

  @Test
  void processesThatPreferDifferentPortsAgreeOnWhereBlocksBegin() {
    assertThat(PortBlock.candidates(23_007, EphemeralPorts.LINUX_DEFAULT))
        .containsExactlyInAnyOrderElementsOf(
            PortBlock.candidates(27_500, EphemeralPorts.LINUX_DEFAULT));
  }

  @Test
  void aClaimedBlockIsNotGivenAgainThoughItsServersAreDown() {
    try (PortBlock block = PortBlock.claim()) {
      assertThat(PortBlock.tryClaim(block.port(0))).isEmpty();
    }
  }

  @Test
  void norIsOneWhoseServerHasOutlivedItsClaim() throws IOException {
    PortBlock block = PortBlock.claim();
    try (var orphan = PortBlock.listen(block.port(3))) {
      block.close();

      assertThat(PortBlock.tryClaim(orphan.getLocalPort() - 3)).isEmpty();
    }
  }
}
