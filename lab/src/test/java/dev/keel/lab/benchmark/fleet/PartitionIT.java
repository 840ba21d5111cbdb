package dev.keel.lab.benchmark.fleet;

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
  void targetsReachOnlyEachOtherAndTheirClientsUntilThePartitionHeals(@TempDir Path directory) {
    try (FaultFixture context = FaultFixture.play(directory, CUT_OFF_0_AND_1)) {
      Namespaces network = context.fleet().namespaces();
      // The last of the cut's rules is between these two.
      ToySystem.await("it is cut", () -> !network.isAnswered(1, 3, Duration.ofSeconds(2)));
      everyoneShouts(context, "cut");

      assertThat(context.finishAllApplied()).containsExactly(List.of(0, 1));
      everyoneShouts(context, "mended");

      assertThat(heardByMending(context, 0)).containsExactlyInAnyOrder("cut0", "cut1");
      assertThat(heardByMending(context, 1)).containsExactlyInAnyOrder("cut0", "cut1");
      assertThat(heardByMending(context, 2)).containsExactly("cut2");
    }
  }

  @Test
  void closingTakesTheNetworkAway(@TempDir Path directory) throws IOException {
    NetworkInterface link;
    try (FaultFixture context = FaultFixture.play(directory, CUT_OFF_0_AND_1);
        var socket = ToySystem.dial(context.address(0))) {
      link = NetworkInterface.getByInetAddress(socket.getLocalAddress());
      assertThat(link.isLoopback()).isFalse();
    }

    assertThat(NetworkInterface.getByName(link.getName())).isNull();
  }

  /** Each must answer its client afterwards, so a sender that saw an error fails the test. */
  private static void everyoneShouts(FaultFixture context, String word) {
    for (int from = 0; from < 3; from++) {
      for (String to : context.fleet().addresses()) {
        String shout = "shout %s%d %s".formatted(word, from, to.replace(':', ' '));
        assertThat(ToySystem.ask(context.address(from), shout)).isNotEmpty();
      }
    }
  }

  /** Waits until a broker has heard everyone again, and gives what it heard during the cut. */
  private static Stream<String> heardByMending(FaultFixture context, int broker) {
    Supplier<List<String>> heard =
        () -> List.of(ToySystem.ask(context.address(broker), "heard").split(" "));
    ToySystem.await(
        "all are heard", () -> heard.get().containsAll(List.of("mended0", "mended1", "mended2")));
    return heard.get().stream().filter(word -> word.startsWith("cut"));
  }
}
