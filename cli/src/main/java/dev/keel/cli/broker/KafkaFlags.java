package dev.keel.cli.broker;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.kafka.KafkaListenerSettings;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a broker's optional listener for Kafka's producers. */
final class KafkaFlags {
  // Lets Kafka's producers write unchanged, one of them 20,000 to 22,000 records a second with its
  // defaults (journal/benchmarks-up-to-9e5c7478.md). Off, since it opens a port that Keel's clients
  // do not need.
  // Turn it on for feeds that speak Kafka (journal/kafka-listener.md).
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
      split = ArgumentConverters.LIST_SEPARATOR,
      hideParamSyntax = true,
      description =
          "Kafka listeners that they ask when their own fails, as HOST:PORT[,...]. Default: any three.")
  List<Address> seeds = new ArrayList<>();

  // With 16 partitions one producer carried 85,000 to 95,000 records a second, against 20,000 to
  // 22,000 (journal/benchmarks-up-to-9e5c7478.md). Off, since such a topic refuses records without
  // a key. Turn it on
  // for a fast producer whose batch.size cannot be raised (journal/kafka-listener.md).
  @Option(
      names = "--kafka-partitions",
      paramLabel = "TOPIC=N",
      split = "\\s*,\\s*",
      hideParamSyntax = true,
      description =
          "Topics that show more than one partition. If listeners differ, all show the median.")
  Map<TopicName, Integer> partitions = new HashMap<>();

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
    Map<String, Integer> byName =
        partitions.entrySet().stream()
            .collect(
                Collectors.toUnmodifiableMap(each -> each.getKey().value(), Map.Entry::getValue));
    return Optional.of(new KafkaListenerSettings(listen, advertised, List.copyOf(seeds), byName));
  }
}
