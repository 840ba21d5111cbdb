package dev.keel.cli.terminal;

import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.topic.TopicName;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/**
 * Reads the values of flags and parameters, so that a bad one is bad usage and reaches no broker.
 */
public final class ArgumentConverters {
  /** Commas or spaces after an element, so that a list of nothing else is refused, not empty. */
  public static final String LIST_SEPARATOR = "(?<=[^\\s,])[\\s,]+";

  private ArgumentConverters() {}

  public static void register(CommandLine command) {
    register(command, Address.class, Address::parse);
    register(command, TopicName.class, TopicName::new);
    register(command, GroupName.class, GroupName::new);
    register(command, GroupState.class, GroupState::parse);
    register(command, Duration.class, text -> Duration.ofMillis(HumanUnit.MILLIS.parse(text)));
    register(command, ByteSize.class, text -> new ByteSize(HumanUnit.BYTES.parse(text)));
    register(command, AccessRule.class, AccessRule::parse);
    register(command, Start.class, Start::parse);
    register(command, Path.class, TypedPath::parse);
  }

  /** Refuses a command line whose values are well formed but make no sense. */
  public static void require(boolean holds, String sentence) {
    if (!holds) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, sentence);
    }
  }

  private static <T> void register(CommandLine command, Class<T> type, Function<String, T> reader) {
    command.registerConverter(
        type,
        text -> {
          try {
            return reader.apply(text);
          } catch (IllegalArgumentException | KeelException e) {
            throw new TypeConversionException(e.getMessage());
          }
        });
  }
}
