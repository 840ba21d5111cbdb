package dev.keel.lab.history;

import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entry of a history. Each client's entries are in the order in which it made them. */
public sealed interface Operation {
  Call call();

  /** An answer that may hand over records. */
  sealed interface Receiving extends Operation {
    List<Event> events();
  }

  sealed interface InGroup extends Operation {
    String group();
  }

  /** What a coordinator must refuse once its token is stale or its member has left. */
  sealed interface Fenced extends InGroup {
    /** The token that it carried, or null if a library chose and refreshed that. */
    @Nullable Token token();
  }

  record Produce(Call call, Event event) implements Operation {}

  /** A reader outside any group begins. */
  record Open(Call call, String topic, Beginning beginning) implements Operation {}

  record Read(Call call, List<Event> events) implements Receiving {}

  /** A reader has gone on to the end, after the last produce. */
  record Finish(Call call) implements Operation {}

  /** All of a topic, read from its start when the run is over. */
  record Audit(Call call, List<Event> events) implements Receiving {}

  /** A member reads on from its last cursor, holding its keys under {@code generation}. */
  record Fetch(
      Call call, String group, @Nullable Token token, Generation generation, List<Event> events)
      implements Receiving, Fenced {}

  record Commit(Call call, String group, @Nullable Token token, Mark cursor) implements Fenced {}

  record Leave(Call call, String group) implements InGroup {}

  /** A join, a heartbeat or a description, with its answer if the client was shown one. */
  record Ask(Call call, String group, @Nullable Standing answer) implements InGroup {}

  /**
   * What a coordinator said of a group.
   *
   * @param coordinator named only by a description, which also lists all members, not just one
   */
  record Standing(Token token, @Nullable String coordinator, List<Member> members) {}

  /** A split or a merge. */
  record Reshape(Call call, String topic) implements Operation {}

  /** The tester's word that all faults are over, and that these groups have members who read on. */
  record Healed(Call call, List<String> groups) implements Operation {}
}
