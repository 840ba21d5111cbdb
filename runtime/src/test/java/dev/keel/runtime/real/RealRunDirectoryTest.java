package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.BrokerId;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RealRunDirectoryTest {
  @ParameterizedTest
  @CsvSource({"beta, /var/lib/keel", "alpha, /var/lib/clone"})
  void aFileMovesBackAndForthBetweenBrokersThatShareTheDirectory(
      String peerId, Path peerData, @TempDir Path shared) {
    try (var owner = new RealRunDirectory(shared, new BrokerId("alpha"), Path.of("/var/lib/keel"));
        var peer = new RealRunDirectory(shared, new BrokerId(peerId), peerData)) {
      for (int stop = 0; stop < 3; stop++) {
        Bytes proof = Bytes.utf8("stop " + stop);
        owner.write("proof", proof);
        owner.delete("proof");
        peer.write("proof", proof);

        assertThat(peer.read("proof")).contains(proof);
        assertThat(owner.read("proof")).isEmpty();
      }
    }
  }
}
