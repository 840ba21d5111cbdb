package dev.keel.cli.admin;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.ServerOption;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.GroupStatus;
import dev.keel.gateway.json.GroupJson;
import dev.keel.gateway.json.GroupSearchJson;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.SortKey;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel group}. */
@Command(
    name = "group",
    description = "List, describe and delete consumer groups, and get them past gaps.",
    footer = "  keel group describe billing")
public final class GroupCommands {
  @Mixin ServerOption server;
  @Mixin ResultPrinter output;

  @Command(description = "List the groups.", footer = "  keel group list")
  void list() {
    List<String> names = server.ask(ClusterAdmin::listGroups);
    output.print(Map.of("groups", names), String.join("\n", names));
  }

  @Command(
      description = "Show the most urgent groups of each state, with their lag.",
      footer = "  keel group lag")
  void lag(
      @Option(
              names = "--state",
              paramLabel = "STATE",
              description =
                  "Only these: stalled, stopped, behind, no_members, unknown, unread or ok.")
          @Nullable GroupState state,
      @Option(
              names = "--max",
              paramLabel = "N",
              defaultValue = "20",
              description = "How many of each state. Default: 20.")
          int max) {
    ArgumentConverters.require(
        max >= 1 && max <= SearchQuery.MAX_LIMIT,
        "Give a --max from 1 to " + SearchQuery.MAX_LIMIT + ".");
    var query = new SearchQuery("", SortKey.FIRST, max);
    try (InternalClient client = server.connect()) {
      LagListing listing = LagListing.fetch(client.clusterAdmin().search(), query, state);
      output.print(
          GroupSearchJson.of(listing.page(), query),
          GroupReports.lag(listing.page(), listing.unlisted()));
    }
  }

  @Command(
      description =
          "Show a group's members, its committed cursor and how far it is behind in each topic.",
      footer = "  keel group describe billing")
  void describe(@Parameters(paramLabel = "GROUP") GroupName group) {
    GroupStatus status = server.ask(admin -> admin.describeGroup(group.value()));
    output.print(GroupJson.of(status), GroupReports.group(status));
  }

  @Command(
      description = {
        "Let a group go on past the records that have expired, or may have been lost, until now.",
        "Its members get every record that is there, and are told of anything that goes missing later."
      },
      footer = "  keel group skip billing")
  void skip(@Parameters(paramLabel = "GROUP") GroupName group) {
    List<String> topics =
        server.ask(admin -> admin.skipForGroup(group.value())).stream()
            .map(TopicName::value)
            .toList();
    output.print(
        Map.of("topics", topics),
        "Group "
            + group
            + " now passes what is missing in: "
            + String.join(", ", topics)
            + ". Start any member that has stopped.");
  }

  @Command(
      description = "Delete a group that has no members, and its committed cursor.",
      footer = "  keel group delete billing")
  void delete(@Parameters(paramLabel = "GROUP") GroupName group) {
    server.ask(admin -> admin.deleteGroup(group.value()));
    output.print(Map.of(), "Deleted group " + group + ".");
  }
}
