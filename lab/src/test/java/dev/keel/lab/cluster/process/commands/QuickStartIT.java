package dev.keel.lab.cluster.process.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The README's quick start, run as it is written there but for the ports. */
class QuickStartIT {
  private static final Path HOME = Path.of(System.getProperty("keel.home"));
  private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @AutoClose private final DevClusterFixture cluster = DevClusterFixture.startDemo();

  @Test
  void theGroupCarriesOnAcrossTheSplitAndThenWithoutABroker() throws IOException {
    List<String> terminals = shellBlocksOf(Files.readString(HOME.resolve("README.md")));
    assertThat(terminals.getFirst()).matches("bin/keel dev --demo +#.*\nbin/test +#.*\n");

    follow(terminals.get(1), cluster.brokers().get(0));
    cluster.kill(0);
    follow(terminals.get(1), cluster.brokers().get(1));
  }

  private void follow(String commands, DevClusterFixture.Broker living) {
    String script = "cd \"$0\"\n" + commands.replace("localhost:7401", living.http());
    List<String> bash = List.of("bash", "-e", "-o", "pipefail", "-c", script, HOME.toString());

    CommandResult ran =
        cluster.sandbox().start(Map.of("KEEL_SERVER", cluster.servers()), bash).finish();

    assertThat(ran.lines())
        .filteredOn(line -> line.startsWith("ship-7"))
        .containsExactly("ship-7\tdocked", "ship-7\tunloaded", "ship-7\tsailed");
  }

  private static List<String> shellBlocksOf(String markdown) {
    return SHELL_BLOCK.matcher(markdown).results().map(block -> block.group(1)).toList();
  }
}
