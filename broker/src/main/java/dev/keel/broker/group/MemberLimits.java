package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.GroupRequest.Join;
import dev.keel.protocol.wire.Notice;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client that joins without end from filling a vnode's memory. {@link Group} bounds the
 * members of one group; this bounds those of one connection.
 */
final class MemberLimits {
  /** A gateway's callers share its connection, so each owner's groups are counted apart. */
  record Client(Consumer<Notice> connection, @Nullable String owner) {}

  /** A process may have thousands of consumers. */
  private static final int MAX_MEMBERS_PER_CLIENT = 10_000;

  private static final Failure TOO_MANY_MEMBERS =
      Failure.refused(
          ErrorCode.OVERLOADED,
          "This client has too many members: close some, or use more clients.");

  private final GroupStateMachine groups;
  private final SessionTimeouts sessions;

  /** Joins that were let in, and have not been answered. */
  private final Map<Client, Integer> joining = new HashMap<>();

  MemberLimits(GroupStateMachine groups, SessionTimeouts sessions) {
    this.groups = groups;
    this.sessions = sessions;
  }

  /**
   * Refuses the join, or has {@code join} carry it out. A resend of a join that took effect passes.
   */
  void admit(
      Join request,
      Consumer<Notice> connection,
      Callback<Assignment> done,
      Consumer<Callback<Assignment>> join) {
    Group group =
        groups.find(request.group()) instanceof Result.Ok<Group>(var found) ? found : null;
    Client client =
        new Client(connection, group == null ? request.owner() : group.account().owner());
    if (sessions.membersOf(client) + joining.getOrDefault(client, 0) >= MAX_MEMBERS_PER_CLIENT
        && (group == null || group.memberWithNonce(request.nonce()).isEmpty())) {
      done.fail(TOO_MANY_MEMBERS);
    } else {
      joining.merge(client, 1, Integer::sum);
      join.accept(
          result -> {
            joining.computeIfPresent(client, (same, count) -> count == 1 ? null : count - 1);
            done.complete(result);
          });
    }
  }
}
