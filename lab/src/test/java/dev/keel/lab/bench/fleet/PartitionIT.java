package dev.keel.lab.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionIT {
  private static final String CUT_OFF_0_AND_1 =
      "{'at_s': 0, 'kind': 'partition', 'target': 'most_groups', 'count': 2, 'for_s': 600}";

  @BeforeAll
  static void needsNamespaces() {
    assumeThat(Namespaces.obstacle()).isEmpty();
  }

  @Test
  void targetsReachOnlyEachOtherAndTheirClientsUntilItIsMended(@TempDir Path directory) {
    try (Stage stage = Stage.play(directory, CUT_OFF_0_AND_1)) {
      Namespaces network = stage.fleet().namespaces();
      // The last of the cut's rules is between these two.
      Toy.await("it is cut", () -> !network.isAnswered(1, 3, Duration.ofSeconds(2)));
      everyoneShouts(stage, "cut");

      assertThat(stage.finishAllApplied()).containsExactly(List.of(0, 1));
      everyoneShouts(stage, "mended");

      assertThat(heardByMending(stage, 0)).containsExactlyInAnyOrder("cut0", "cut1");
      assertThat(heardByMending(stage, 1)).containsExactlyInAnyOrder("cut0", "cut1");
      assertThat(heardByMending(stage, 2)).containsExactly("cut2");
    }
  }

  @Test
  void closingTakesTheNetworkAway(@TempDir Path directory) throws IOException {
    NetworkInterface link;
    try (Stage stage = Stage.play(directory, CUT_OFF_0_AND_1);
        var socket = Toy.dial(stage.address(0))) {
      link = NetworkInterface.getByInetAddress(socket.getLocalAddress());
      assertThat(link.isLoopback()).isFalse();
    }

    assertThat(NetworkInterface.getByName(link.getName())).isNull();
  }

  /** Each must answer its client afterwards, so a sender that saw an error fails the test. */
  private static void everyoneShouts(Stage stage, String word) {
    for (int from = 0; from < 3; from++) {
      for (String to : stage.fleet().addresses()) {
        String shout = "shout %s%d %s".formatted(word, from, to.replace(':', ' '));
        assertThat(Toy.ask(stage.address(from), shout)).isNotEmpty();
      }
    }
  }

  /** Waits until a broker has heard everyone again, and gives what it heard during the cut. */
  private static Stream<String> heardByMending(Stage stage, int broker) {
    Supplier<List<String>> heard =
        () -> List.of(Toy.ask(stage.address(broker), "heard").split(" "));
    Toy.await(
        "all are heard", () -> heard.get().containsAll(List.of("mended0", "mended1", "mended2")));
    return heard.get().stream().filter(word -> word.startsWith("cut"));
  }
}
