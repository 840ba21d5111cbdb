package dev.keel.cli.terminal;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.UnmatchedArgumentException;

/** Suggests what was meant by a command, a flag, a topic or a group that does not exist. */
final class Suggestions {
  private static final int LISTING_TIMEOUT_SECONDS = 2;

  private Suggestions() {}

  static Optional<String> forUsage(UnmatchedArgumentException e) {
    CommandSpec command = e.getCommandLine().getCommandSpec();
    List<String> known = new ArrayList<>(command.subcommands().keySet());
    known.addAll(command.optionsMap().keySet());
    return Spelling.nearest(e.getUnmatched().getFirst().replaceFirst("=.*", ""), known);
  }

  static Optional<String> forFailure(Throwable e, CommandSpec command) {
    if (ErrorReporter.is(e, ErrorCode.NO_SUCH_TOPIC)) {
      return nearest(command, TopicName.class, ClusterAdmin::listTopics);
    } else if (ErrorReporter.is(e, ErrorCode.NO_SUCH_GROUP)) {
      return nearest(command, GroupName.class, ClusterAdmin::listGroups);
    }
    return Optional.empty();
  }

  private static Optional<String> nearest(
      CommandSpec command,
      Class<?> nameType,
      Function<ClusterAdmin, CompletableFuture<List<String>>> listing) {
    return command.args().stream()
        .filter(argument -> argument.type().equals(nameType))
        .flatMap(argument -> argument.originalStringValues().stream())
        .findFirst()
        .flatMap(typed -> Spelling.nearest(typed, list(command, listing)));
  }

  /** A listing that fails or is slow must not hide the error that it was to explain. */
  private static List<String> list(
      CommandSpec command, Function<ClusterAdmin, CompletableFuture<List<String>>> listing) {
    return Stream.iterate(command, Objects::nonNull, CommandSpec::parent)
        .flatMap(each -> each.mixins().values().stream())
        .map(CommandSpec::userObject)
        .flatMap(mixin -> mixin instanceof ServerOption server ? Stream.of(server) : Stream.empty())
        .findFirst()
        .map(
            server ->
                server.ask(
                    admin ->
                        listing
                            .apply(admin)
                            .orTimeout(LISTING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .exceptionally(failed -> List.of())))
        .orElse(List.of());
  }
}
