package dev.keel.cli.admin;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.keel.cli.terminal.HumanUnit;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.TextTable;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.admin.GroupStatus;
import dev.keel.client.internal.admin.SearchPage;
import dev.keel.common.TopicSettings;
import dev.keel.gateway.json.ClusterJson;
import dev.keel.gateway.json.ClusterProblem;
import dev.keel.gateway.json.OrphanedTailJson;
import dev.keel.gateway.json.RevivalJson;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.OfflineRange;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.VnodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The cluster, a topic and a group, as a person reads them: some facts, and then a table. */
final class StatusReports {
  private static final ClusterProblem NO_MEMBERS =
      new ClusterProblem(
          "The group has records to read, and no members.",
          "Start its consumers. If they are running, they have stalled: the coordinator's log says when each expired.");

  private StatusReports() {}

  static String cluster(ClusterStatus status) {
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
        + problems(json.problems());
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
  private static String problems(List<ClusterProblem> problems) {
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

  static String topic(TopicDescription topic, ClusterView view) {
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
            .row("Sealed size", HumanUnit.BYTES.format(topic.sealedBytes()));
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
            + topic.name()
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
        + topic.name()
        + " --accept-loss";
  }

  static String group(GroupStatus status) {
    GroupDescription group = status.description();
    Lag lag = status.lag();
    TextTable facts =
        new TextTable()
            .row("Group", group.name())
            .row("Topics", commas(group.topics().stream().map(GroupDescription.Committed::topic)))
            .row("Coordinator", status.coordinator())
            .row("Term", group.token().term().value())
            .row("Generation", group.token().generation().value())
            .row("Members", group.members().size())
            .row(
                "Lag",
                ResultPrinter.count(lag.records(), "record")
                    + ", "
                    + HumanUnit.MILLIS.format(lag.millis())
                    + (lag.estimated() ? " (estimated)" : ""))
            .row("Committed", status.committed());
    TextTable members = new TextTable().row("MEMBER", "TOPIC", "KEYS", "HANDING OVER");
    for (Member member : group.members()) {
      for (OwnedKeys held : member.ownedKeys()) {
        members.row(member.id(), held.topic(), percent(held.keys()), percent(held.revoking()));
      }
    }
    if (!group.members().isEmpty()) {
      return facts + "\n" + members;
    }
    return facts + (lag.records() == 0 ? "" : "\n" + problems(List.of(NO_MEMBERS)));
  }

  static String lag(SearchPage<GroupHit> page) {
    TextTable groups = new TextTable().row("GROUP", "LAG", "RECORDS", "MEMBERS", "COORDINATOR");
    for (GroupHit group : page.hits()) {
      GroupHit.SampledLag lag = group.lag();
      groups.row(
          group.name(),
          lag == null ? "unknown" : HumanUnit.MILLIS.format(lag.value().millis()),
          lag == null ? "unknown" : lag.value().records(),
          group.members(),
          group.coordinator());
    }
    List<ClusterProblem> gaps = new ArrayList<>();
    if (page.unsampled() > 0) {
      gaps.add(
          new ClusterProblem(
              "Groups whose lag has not been measured yet: " + page.unsampled() + ".",
              "Run this again: each run measures some more."));
    }
    if (page.unavailableVnodes() > 0) {
      gaps.add(
          new ClusterProblem(
              "Vnodes that did not answer, so that their groups are missing: "
                  + page.unavailableVnodes()
                  + ".",
              "See keel cluster status."));
    }
    return groups + (gaps.isEmpty() ? "" : "\n" + problems(gaps));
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

  private static String percent(KeySet keys) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * keys.share());
  }

  private static String commas(Stream<?> items) {
    return items.map(String::valueOf).collect(joining(", "));
  }

  private static String featureLevel(ClusterMap map) {
    return map.featureLevel()
        + (map.attainableFeatureLevel() > map.featureLevel()
            ? ", which keel cluster upgrade would raise"
            : "");
  }
}
