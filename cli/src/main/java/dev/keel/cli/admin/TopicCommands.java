package dev.keel.cli.admin;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.ServerOption;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.common.TopicSize;
import dev.keel.gateway.json.RevivalJson;
import dev.keel.gateway.json.TopicJson;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel topic}. */
@Command(
    name = "topic",
    description = "Make, change, describe and delete topics.",
    footer = "  keel topic create arrivals")
public final class TopicCommands {
  private static final String KEY_HELP = "Any key in the range.";

  @Mixin ServerOption server;
  @Mixin ResultPrinter output;

  @Command(
      description = "Make a topic. It is no error if it exists with the same settings.",
      footer = "  keel topic create arrivals --retention 7d")
  void create(@Parameters(paramLabel = "TOPIC") TopicName topic, @Mixin SettingsFlags flags) {
    TopicSettings settings = flags.applyTo(TopicSettings.DEFAULT);
    show(admin -> admin.createTopic(topic.value(), settings));
  }

  @Command(description = "List the topics.", footer = "  keel topic list")
  void list() {
    List<String> names = server.ask(ClusterAdmin::listTopics);
    output.print(Map.of("topics", names), String.join("\n", names));
  }

  @Command(
      description = "Show a topic's settings and ranges.",
      footer = "  keel topic describe arrivals")
  void describe(@Parameters(paramLabel = "TOPIC") TopicName topic) {
    show(admin -> admin.describeTopic(topic.value()));
  }

  @Command(
      description = "Change some of a topic's settings.",
      footer = "  keel topic alter arrivals --retention-size 10GiB")
  void alter(@Parameters(paramLabel = "TOPIC") TopicName topic, @Mixin SettingsFlags flags) {
    ArgumentConverters.require(
        !flags.isEmpty(), "Name a setting to change, such as --retention 7d.");
    show(admin -> admin.alterTopic(topic.value(), flags::applyTo));
  }

  @Command(
      description = "Delete a topic and all its records.",
      footer = "  keel topic delete arrivals")
  void delete(@Parameters(paramLabel = "TOPIC") TopicName topic) {
    server.ask(admin -> admin.deleteTopic(topic.value()));
    output.print(Map.of(), "Deleted topic " + topic + ".");
  }

  @Command(
      description = "Halve the range that holds a key.",
      footer = "  keel topic split arrivals --key ship-7")
  void split(
      @Parameters(paramLabel = "TOPIC") TopicName topic,
      @Option(names = "--key", paramLabel = "K", required = true, description = KEY_HELP)
          String key) {
    show(admin -> admin.split(topic.value(), Bytes.utf8(key)));
  }

  @Command(
      description = "Join the range that holds a key with its buddy.",
      footer = "  keel topic merge arrivals --key ship-7")
  void merge(
      @Parameters(paramLabel = "TOPIC") TopicName topic,
      @Option(names = "--key", paramLabel = "K", required = true, description = KEY_HELP)
          String key) {
    show(admin -> admin.merge(topic.value(), Bytes.utf8(key)));
  }

  @Command(
      description =
          "Carry on each range that has lost most of its replicas from its surviving copy.",
      footer = "  keel topic revive arrivals --accept-loss")
  void revive(
      @Parameters(paramLabel = "TOPIC") TopicName topic,
      // Brings an offline range back, which is no gain to measure. Off, since it gives up
      // acknowledged records. Give it once the lost brokers are off for good
      // (journal/offline-ranges.md).
      @Option(
              names = "--accept-loss",
              description = "Give up the records that only the lost replicas had.")
          boolean acceptLoss) {
    ArgumentConverters.require(
        acceptLoss,
        "Acknowledged records that only the lost replicas had will be lost: add --accept-loss if those brokers are off for good.");
    RevivalJson revival = RevivalJson.of(server.ask(admin -> admin.reviveTopic(topic.value())));
    output.print(revival, StatusReports.revival(revival));
  }

  @Command(
      name = "resume-retention",
      description = "Confirm the retention that a recovery has paused. With no topic, list them.",
      footer = "  keel topic resume-retention arrivals")
  void resumeRetention(
      @Parameters(paramLabel = "TOPIC", arity = "0..*") @Nullable List<TopicName> topics,
      // Saves naming thousands of topics, which is no gain to measure. Off, since an old retention
      // deletes records. Give it once the list is right
      // (journal/bugs/255-recovery-brings-back-an-old-retention.md).
      @Option(names = "--all", description = "Confirm that of every such topic.") boolean all) {
    ArgumentConverters.require(topics == null || !all, "Name topics or give --all, and not both.");
    try (InternalClient client = server.connect()) {
      var command = new PausedRetentionCommand(client.clusterAdmin(), output);
      if (topics != null) {
        command.resume(topics.stream().map(TopicName::value).toList());
      } else if (all) {
        command.resume(command.pausedTopics());
      } else {
        command.list();
      }
    }
  }

  private void show(Function<ClusterAdmin, CompletableFuture<TopicDescription>> request) {
    try (InternalClient client = server.connect()) {
      TopicDescription topic = request.apply(client.clusterAdmin()).join();
      ClusterView view = client.clusterAdmin().viewFor(topic).join();
      TopicSize size =
          client.clusterAdmin().sizes().orSealed(topic.name(), topic.sealedBytes()).join();
      output.print(TopicJson.of(topic, size, view), StatusReports.topic(topic, size, view));
    }
  }
}
