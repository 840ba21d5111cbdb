package dev.keel.lab.checker;

import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entry of a history. Each client's entries are in the order in which it made them. */
public sealed interface Operation {
  CallRecord call();

  /** An answer that may hand over records. */
  sealed interface Receiving extends Operation {
    List<AppRecord> events();
  }

  sealed interface InGroup extends Operation {
    String group();

    /** The token that it carried or was told, unless it had none or a library kept that. */
    default @Nullable FencingToken token() {
      return null;
    }

    /** Whether it was answered with a description of the whole group, which anyone may ask for. */
    default boolean isDescription() {
      return false;
    }
  }

  /** What a coordinator must refuse once its token is stale or its member has left. */
  sealed interface Fenced extends InGroup {}

  record Produce(CallRecord call, AppRecord event) implements Operation {}

  /** A record was delivered with this id and timestamp. Once is enough for each such triple. */
  record Identify(CallRecord call, AppRecord event, String id, long timestampMillis)
      implements Operation {}

  /** A reader outside any group begins. */
  record Open(CallRecord call, String topic, ReadStart beginning) implements Operation {}

  record Read(CallRecord call, List<AppRecord> events) implements Receiving {}

  /** A reader or member asks to be carried past whatever retention has deleted. */
  record Skip(CallRecord call) implements Operation {}

  /** A reader has gone on to the end, after the last produce. */
  record Finish(CallRecord call) implements Operation {}

  /** A topic, read from its start when the run is over. It may come in several parts. */
  record Audit(CallRecord call, List<AppRecord> events) implements Receiving {}

  /** A member reads on from its last cursor, holding its keys under {@code generation}. */
  record Fetch(
      CallRecord call,
      String group,
      @Nullable FencingToken token,
      Generation generation,
      List<AppRecord> events)
      implements Receiving, Fenced {}

  /**
   * A probe keeps a stream open under one token. The call begins with the first delivery. It moves
   * no cursor, and says nothing of when the token was current.
   */
  record Linger(CallRecord call, String group, FencingToken token, List<AppRecord> events)
      implements Operation {}

  record Commit(CallRecord call, String group, @Nullable FencingToken token, CursorRef cursor)
      implements Fenced {}

  /**
   * A member fetched on from a cursor of its earlier session. If that was ok, its commits stand for
   * the records behind that cursor too.
   */
  record Carry(CallRecord call, CursorRef cursor) implements Operation {}

  /** If it was ok, its client is the new member. */
  record Join(CallRecord call, String group, List<String> topics, ReadStart start)
      implements InGroup {
    public Join(CallRecord call, String group, List<String> topics) {
      this(call, group, topics, new ReadStart.Earliest());
    }
  }

  /** It is repeated until the group is known to be gone, and nobody joins meanwhile. */
  record DeleteGroup(CallRecord call, String group) implements InGroup {}

  record Leave(CallRecord call, String group) implements InGroup {}

  /** A join, a heartbeat or a description, with its answer if the client was shown one. */
  record Ask(CallRecord call, String group, @Nullable Standing answer) implements InGroup {
    @Override
    public @Nullable FencingToken token() {
      return answer == null ? null : answer.token();
    }

    @Override
    public boolean isDescription() {
      return answer != null && answer.coordinator() != null;
    }
  }

  /**
   * What a coordinator said of a group.
   *
   * @param coordinator named only by a description, which also lists all members, not just one
   */
  record Standing(FencingToken token, @Nullable String coordinator, List<Member> members) {}

  /** A split or a merge. */
  record Reshape(CallRecord call, String topic) implements Operation {}

  /** A topic is created or altered, to keep this age and size at least. 0 is no limit. */
  record Retain(CallRecord call, String topic, long millis, long bytes) implements Operation {}

  /** A topic is deleted. Its name is used again only once it is known to be gone. */
  record Delete(CallRecord call, String topic) implements Operation {}

  /** The tester's word that these brokers serve, and that it will log every fault from now on. */
  record Serving(CallRecord call, List<String> brokers) implements Operation {}

  /** The tester's word that a host's clients keep to one broker or route, come what may. */
  record Pinned(CallRecord call) implements Operation {}

  /** The tester's word that this producer gives up on a record before Keel is due to answer. */
  record Hasty(CallRecord call, long timeoutMillis) implements Operation {}

  /**
   * Something was wrong with these brokers or hosts. The call begins before the harm does, and ends
   * once it has been undone.
   */
  record Fault(CallRecord call, FaultEffect harm, List<String> victims) implements Operation {}

  /**
   * No message passed between these sides, which list brokers and hosts. The call begins once the
   * cut is complete, and ends before it starts to heal.
   */
  record Partition(CallRecord call, List<List<String>> sides) implements Operation {}

  /**
   * A broker has started with no continuity proof. The call lasts until it is known that all its
   * replica sets have admitted it again.
   */
  record Unadmitted(CallRecord call, String broker) implements Operation {}

  /** The tester's word that all faults are over, and that these groups have members who read on. */
  record Healed(CallRecord call, List<String> groups) implements Operation {}
}
