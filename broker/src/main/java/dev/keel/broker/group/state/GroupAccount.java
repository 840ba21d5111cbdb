package dev.keel.broker.group.state;

import org.jspecify.annotations.Nullable;

/**
 * What the {@link GroupBudget} keeps with a group.
 *
 * @param owner the owner of the access token that made the group, who is charged for all of it
 * @param reservedBytes the room that it holds for members, which a member that leaves does not give
 *     up at once. So its replacement needs none
 */
public record GroupAccount(@Nullable String owner, long reservedBytes) {
  static final GroupAccount NONE = new GroupAccount(null, 0);
}
