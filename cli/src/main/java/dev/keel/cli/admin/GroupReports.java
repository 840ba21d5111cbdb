package dev.keel.cli.admin;

import static dev.keel.cli.admin.StatusReports.commas;
import static dev.keel.cli.admin.StatusReports.marked;
import static dev.keel.cli.admin.StatusReports.percent;

import dev.keel.cli.terminal.HumanUnit;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.TextTable;
import dev.keel.client.internal.admin.GroupStatus;
import dev.keel.client.internal.admin.SearchPage;
import dev.keel.gateway.json.ClusterProblem;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Groups and their lag, as a person reads them. */
final class GroupReports {
  private GroupReports() {}

  static String group(GroupStatus status) {
    GroupDescription group = status.description();
    Lag lag = status.lag();
    String behind = ResultPrinter.count(lag.records(), "record") + ", " + ageOf(lag);
    TextTable facts =
        new TextTable()
            .row("Group", group.name())
            .row("Topics", commas(group.topics().stream().map(GroupDescription.Committed::topic)))
            .row("Coordinator", status.coordinator())
            .row("Term", group.token().term().value())
            .row("Generation", group.token().generation().value())
            .row("Members", group.members().size())
            .row("Lag", marked(behind, lag.estimated()) + (lag.stopped() ? ", stopped" : ""))
            .row("Committed", status.committed());
    TextTable topics = new TextTable().row("TOPIC", "LAG", "RECORDS", "MEMBERS");
    for (GroupStatus.InTopic each : status.topics()) {
      topics.row(each.topic(), ageOf(each.lag()), recordsOf(each.lag()), each.members());
    }
    TextTable members = new TextTable().row("MEMBER", "TOPIC", "KEYS", "HANDING OVER");
    for (Member member : group.members()) {
      for (OwnedKeys held : member.ownedKeys()) {
        members.row(member.id(), held.topic(), percent(held.keys()), percent(held.revoking()));
      }
    }
    return facts
        + "\n"
        + topics
        + (group.members().isEmpty() ? "" : "\n" + members)
        + notes(problemsOf(status));
  }

  /** {@code unlisted} counts, for each state, the groups that the page leaves out. */
  static String lag(SearchPage<GroupHit> page, Map<GroupState, Integer> unlisted) {
    TextTable groups =
        new TextTable()
            .row("GROUP", "LAG", "RECORDS", "MEMBERS", "COORDINATOR", "STATE", "IN TOPIC");
    for (GroupHit group : page.hits()) {
      GroupHit.SampledLag lag = group.lag();
      groups.row(
          group.name(),
          lag == null ? "unknown" : ageOf(lag.value()),
          lag == null ? "unknown" : recordsOf(lag.value()),
          group.members(),
          group.coordinator(),
          lag == null ? "-" : lag.state().label(),
          lag == null || lag.urgency() == 0 ? "-" : lag.topic());
    }
    List<ClusterProblem> gaps = new ArrayList<>();
    unlisted.forEach(
        (state, count) ->
            gaps.add(
                new ClusterProblem(
                    "More groups in the state " + state.label() + ": " + count + ".",
                    "List more of them with: keel group lag --state "
                        + state.label()
                        + " --max "
                        + SearchQuery.MAX_LIMIT)));
    if (page.unsampled() > 0) {
      gaps.add(
          new ClusterProblem(
              "Groups whose lag has not been measured yet: " + page.unsampled() + ".",
              "Run this again: their coordinators are measuring them now."));
    }
    if (page.unavailableVnodes() > 0) {
      gaps.add(
          new ClusterProblem(
              "Vnodes that did not answer, so that their groups are missing: "
                  + page.unavailableVnodes()
                  + ".",
              "See keel cluster status."));
    }
    return groups + notes(gaps);
  }

  private static List<ClusterProblem> problemsOf(GroupStatus status) {
    Map<GroupState, List<TopicName>> byState = new EnumMap<>(GroupState.class);
    for (GroupStatus.InTopic each : status.topics()) {
      GroupState state =
          GroupState.of(each.lag(), each.members(), status.description().members().size());
      byState.computeIfAbsent(state, unused -> new ArrayList<>()).add(each.topic());
    }
    return byState.entrySet().stream()
        .flatMap(
            each ->
                Stream.ofNullable(
                    problemOf(
                        status.description().name(),
                        each.getKey(),
                        commas(each.getValue().stream()))))
        .toList();
  }

  private static @Nullable ClusterProblem problemOf(
      GroupName group, GroupState state, String topics) {
    return switch (state) {
      case STOPPED ->
          new ClusterProblem(
              "The group is stopped, since records that it had not read have expired or may be lost, in: "
                  + topics
                  + ".",
              "To go on without them, run keel group skip "
                  + group
                  + ", and start any member that has stopped.");
      case STALLED, BEHIND ->
          new ClusterProblem(
              "The group is over a minute behind in: " + topics + ".",
              "If the lag grows as fast as time passes, a member is stuck on a record: read its log. Otherwise more members help, unless few keys have most of the records.");
      case NO_MEMBERS ->
          new ClusterProblem(
              "The group has records to read, and no members.",
              "Start its consumers. If they are running, they have stalled: the coordinator's log says when each expired.");
      case UNREAD ->
          new ClusterProblem(
              "The group has records to read in topics that none of its members reads: "
                  + topics
                  + ".",
              "Start a member that reads them, if it still should. The group keeps its position there, so they count in its lag.");
      case UNKNOWN ->
          new ClusterProblem(
              "An offline range may have records that were not counted, in: " + topics + ".",
              "See keel cluster status.");
      case OK -> null;
    };
  }

  private static String ageOf(Lag lag) {
    return HumanUnit.MILLIS.format(lag.millis());
  }

  private static String recordsOf(Lag lag) {
    return marked(lag.records(), lag.estimated());
  }

  private static String notes(List<ClusterProblem> problems) {
    return problems.isEmpty() ? "" : "\n" + StatusReports.problems(problems);
  }
}
