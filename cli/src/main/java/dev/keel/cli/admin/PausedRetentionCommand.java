package dev.keel.cli.admin;

import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.protocol.topic.TopicDescription;
import java.util.List;
import java.util.Map;

/** {@code keel topic resume-retention}. */
final class PausedRetentionCommand {
  private record RetentionJson(String topic, long retentionMs, long retentionBytes) {
    static RetentionJson of(TopicDescription topic) {
      return new RetentionJson(
          topic.name().value(),
          topic.settings().retentionMillis(),
          topic.settings().retentionBytes());
    }
  }

  private final ClusterAdmin admin;
  private final ResultPrinter output;

  PausedRetentionCommand(ClusterAdmin admin, ResultPrinter output) {
    this.admin = admin;
    this.output = output;
  }

  List<String> pausedTopics() {
    ClusterStatus status = admin.clusterStatus().join();
    if (!status.isServing()) {
      throw new CommandException(
          "A vnode does not answer, so some topics are not known: name those to resume, or see keel cluster status.");
    }
    return status.pausedRetention();
  }

  void list() {
    print(
        "paused",
        pausedAmong(pausedTopics()),
        "Nothing was changed. Correct any that is wrong with keel topic alter. Then name the topics to resume, or add --all.");
  }

  void resume(List<String> names) {
    List<TopicDescription> topics = pausedAmong(names);
    topics.forEach(topic -> admin.vnodeRecoveries().resumeRetention(topic).join());
    print(
        "resumed",
        topics,
        "Resumed the retention of " + ResultPrinter.count(topics.size(), "topic") + ".");
  }

  private List<TopicDescription> pausedAmong(List<String> names) {
    return names.stream()
        .map(name -> admin.describeTopic(name).join())
        .filter(TopicDescription::retentionPaused)
        .toList();
  }

  private void print(String field, List<TopicDescription> topics, String ending) {
    output.print(
        Map.of(field, topics.stream().map(RetentionJson::of).toList()),
        topics.isEmpty()
            ? "No retention is paused."
            : StatusReports.retentions(topics) + "\n" + ending);
  }
}
