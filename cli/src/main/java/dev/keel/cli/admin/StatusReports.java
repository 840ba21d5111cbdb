package dev.keel.cli.admin;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.keel.cli.terminal.HumanUnit;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.TextTable;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.TopicSettings;
import dev.keel.common.TopicSize;
import dev.keel.gateway.json.ClusterJson;
import dev.keel.gateway.json.ClusterProblem;
import dev.keel.gateway.json.OrphanedTailJson;
import dev.keel.gateway.json.RevivalJson;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.OfflineRange;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.VnodeStatus;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The cluster and a topic, as a person reads them: some facts, and then a table. */
final class StatusReports {
  private StatusReports() {}

  static String cluster(ClusterStatus status, List<ClusterProblem> ofGroups) {
    ClusterView view = status.view();
    int vnodes = view.map().ring().vnodes().size();
    TextTable facts =
        new TextTable()
            .row("Cluster", view.map().id())
            .row("Serving", status.isServing() ? "yes" : "no")
            .row("Feature level", featureLevel(view.map()))
            .row("Vnodes with a leader", status.vnodes().size() + " of " + vnodes)
            .row("Under-replicated", status.underReplicated())
            .row("Topics", total(status, VnodeStatus::topics))
            .row("Groups", total(status, VnodeStatus::groups));
    TextTable brokers =
        new TextTable().row("BROKER", "STATE", "ADDRESS", "HTTP", "VNODES LED", "ZONE");
    ClusterJson json = ClusterJson.of(status);
    Map<String, String> conditions =
        view.map().roster().stream()
            .collect(
                toMap(broker -> broker.id().value(), broker -> conditions(broker.disk(), view)));
    for (ClusterJson.BrokerJson broker : json.brokers()) {
      String http = Objects.toString(broker.http(), "-");
      String state =
          (broker.up() ? "up" : broker.lost() ? "lost" : "down")
              + conditions.get(broker.id())
              + (broker.draining() ? ", draining" : "");
      brokers.row(
          broker.id(),
          state,
          broker.address(),
          http,
          broker.leads(),
          Objects.toString(broker.zone(), "-"));
    }
    return facts
        + "\n"
        + brokers
        + orphans(json.orphanedTails())
        + "\n"
        + problems(Stream.concat(json.problems().stream(), ofGroups.stream()).toList());
  }

  /** A vnode with no leader reports nothing, which must not read as if its topics were gone. */
  private static String total(ClusterStatus status, ToIntFunction<VnodeStatus> count) {
    if (status.vnodes().isEmpty()) {
      return "unknown";
    }
    return (status.isServing() ? "" : "at least ") + status.vnodes().stream().mapToInt(count).sum();
  }

  /** What a broker that is up says is wrong with it, each after a comma. */
  private static String conditions(DiskId disk, ClusterView view) {
    if (!view.isUp(disk)) {
      return "";
    }
    BrokerCondition condition = requireNonNull(view.liveness().get(disk)).condition();
    return (condition.full() ? ", full" : "")
        + (condition.degraded() && !view.inMinority() ? ", degraded" : "")
        + (condition.stopping() ? ", stopping" : "");
  }

  /** These come last, where a long list of brokers does not scroll them away. */
  static String problems(List<ClusterProblem> problems) {
    return problems.isEmpty()
        ? "No problems found."
        : problems.stream()
            .map(each -> "! " + each.problem() + "\n  " + each.advice())
            .collect(joining("\n"));
  }

  private static String orphans(List<OrphanedTailJson> tails) {
    if (tails.isEmpty()) {
      return "";
    }
    TextTable table = new TextTable().row("ORPHANED TAIL", "RECORDS", "KEPT BY");
    tails.forEach(
        tail ->
            table.row(tail.name(), tail.records(), Objects.toString(tail.broker(), "(lost disk)")));
    return "\n" + table;
  }

  static String topic(TopicDescription topic, TopicSize size, ClusterView view) {
    TopicSettings settings = topic.settings();
    TextTable facts =
        new TextTable()
            .row("Topic", topic.name())
            .row("Min ranges", settings.minRanges())
            .row("Retention", limit(HumanUnit.MILLIS, settings.retentionMillis()))
            .row("Retention size", limit(HumanUnit.BYTES, settings.retentionBytes()))
            .row("Segment size", HumanUnit.BYTES.format(settings.segmentBytes()))
            .row("Segment age", limit(HumanUnit.MILLIS, settings.segmentMillis()))
            .row("Sealed segments", topic.sealedSegments())
            .row("Size", marked(HumanUnit.BYTES.format(size.bytes()), size.estimated()));
    TextTable ranges = new TextTable().row("RANGE", "KEYS", "WRITER", "FOLLOWERS");
    for (Segment segment : topic.ranges()) {
      Placement placement = segment.placement();
      ranges.row(
          segment.keys(),
          percent(KeySet.of(segment.keys())),
          replica(placement.writer(), view),
          commas(placement.followers().stream().map(disk -> replica(disk, view))));
    }
    return facts + "\n" + ranges + offlineAdvice(topic, view) + retentionAdvice(topic);
  }

  static String retentions(List<TopicDescription> topics) {
    TextTable table = new TextTable().row("TOPIC", "RETENTION", "RETENTION SIZE");
    for (TopicDescription topic : topics) {
      table.row(
          topic.name(),
          limit(HumanUnit.MILLIS, topic.settings().retentionMillis()),
          limit(HumanUnit.BYTES, topic.settings().retentionBytes()));
    }
    return table.toString();
  }

  private static String retentionAdvice(TopicDescription topic) {
    return topic.retentionPaused()
        ? "\nRetention is paused, since a recovery may have brought back an old one. If it is right: keel topic resume-retention "
            + arguments(topic.name(), "")
        : "";
  }

  static String revival(RevivalJson revival) {
    return revival.revived().stream()
        .map(
            range ->
                "Revived range %s, keeping %s of its offline segment. %s"
                    .formatted(
                        range.keys(),
                        ResultPrinter.count(range.keptRecords(), "record"),
                        range.mayBeLost()))
        .collect(joining("\n"));
  }

  private static String offlineAdvice(TopicDescription topic, ClusterView view) {
    if (topic.offline().isEmpty()) {
      return "";
    }
    TextTable offline = new TextTable().row("OFFLINE RANGE", "SURVIVING COPY");
    for (OfflineRange range : topic.offline()) {
      List<DiskId> survivors = range.survivors();
      offline.row(
          range.keys(),
          survivors.isEmpty()
              ? "none"
              : commas(survivors.stream().map(disk -> nameOf(disk, view))));
    }
    return "\n"
        + offline
        + "\nStart a lost broker with its disk, and nothing is lost. If they are off for good, give up\n"
        + "the records that only they had: keel topic revive "
        + arguments(topic.name(), " --accept-loss");
  }

  /** A name that begins with a dash would be taken for a flag. */
  private static String arguments(TopicName topic, String flags) {
    return topic.value().startsWith("-") ? (flags + " -- " + topic).strip() : topic + flags;
  }

  private static String replica(DiskId disk, ClusterView view) {
    boolean isDown = view.nameOf(disk).isPresent() && !view.isUp(disk);
    return nameOf(disk, view) + (isDown ? " (down)" : "");
  }

  private static String nameOf(DiskId disk, ClusterView view) {
    return view.nameOf(disk).map(BrokerId::value).orElse("(lost disk)");
  }

  private static String limit(HumanUnit unit, long amount) {
    return amount == TopicSettings.UNLIMITED ? "unlimited" : unit.format(amount);
  }

  static String marked(Object figure, boolean estimated) {
    return figure + (estimated ? " (estimated)" : "");
  }

  static String percent(KeySet keys) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * keys.share());
  }

  static String commas(Stream<?> items) {
    return items.map(String::valueOf).collect(joining(", "));
  }

  private static String featureLevel(ClusterMap map) {
    return map.featureLevel()
        + (map.attainableFeatureLevel() > map.featureLevel()
            ? ", which keel cluster upgrade would raise"
            : "");
  }
}
