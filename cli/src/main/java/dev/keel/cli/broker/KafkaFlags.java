package dev.keel.cli.broker;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.kafka.KafkaListenerSettings;
import dev.keel.protocol.cluster.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a broker's optional listener for Kafka's producers. */
final class KafkaFlags {
  @Option(
      names = "--kafka",
      paramLabel = "ADDR",
      description = "HOST:PORT for Kafka's producers. Default: none.")
  @Nullable Address listen;

  @Option(
      names = "--kafka-advertise",
      paramLabel = "ADDR",
      description = "Where they reach it. Default: --kafka, on the advertised host.")
  @Nullable Address advertise;

  @Option(
      names = "--kafka-seeds",
      paramLabel = "ADDRS",
      split = "\\s*,\\s*",
      hideParamSyntax = true,
      description =
          "Kafka listeners that they ask when their own fails, as HOST:PORT[,...]. Default: any three.")
  List<Address> seeds = new ArrayList<>();

  @Option(
      names = "--kafka-partitions",
      paramLabel = "TOPIC=N",
      split = "\\s*,\\s*",
      hideParamSyntax = true,
      description =
          "Topics that show more than one partition. If listeners differ, all show the median.")
  Map<String, Integer> partitions = new HashMap<>();

  /** Empty without {@code --kafka}. Throws if the listener's port is in use. */
  Optional<KafkaListenerSettings> settings(BrokerAddresses broker) {
    if (listen == null) {
      return Optional.empty();
    }
    ArgumentConverters.require(
        partitions.values().stream()
            .allMatch(n -> n >= 1 && n <= KafkaListenerSettings.MAX_PARTITIONS),
        "Give each topic in --kafka-partitions from 1 to "
            + KafkaListenerSettings.MAX_PARTITIONS
            + " partitions.");
    PortCheck.requireFree(listen, "choose another with --kafka");
    Address advertised = advertise != null ? advertise : broker.advertisedFor(listen);
    return Optional.of(
        new KafkaListenerSettings(listen, advertised, List.copyOf(seeds), Map.copyOf(partitions)));
  }
}
