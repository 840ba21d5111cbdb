package dev.keel.protocol.search;

import static java.util.stream.Collectors.joining;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.Tag;
import dev.keel.protocol.topic.Lag;
import java.util.Locale;
import java.util.stream.Stream;

/** How a group is doing in one topic. The group's own state is the first that any topic is in. */
public enum GroupState {
  /** Members read the topic, but its oldest uncommitted record has been the same for a minute. */
  @Tag(1)
  STALLED,
  /** Members cannot go on, since records ahead of the committed cursor are missing, or may be. */
  @Tag(2)
  STOPPED,
  /** Members read the topic, and are a minute behind or more, but were not seen to stand still. */
  @Tag(3)
  BEHIND,
  /** There are records to read, and the group has no members. */
  @Tag(4)
  NO_MEMBERS,
  /** The topic did not answer, or has a range of which no copy can be reached. */
  @Tag(5)
  UNKNOWN,
  /** There are records to read, but the group's members read only its other topics. */
  @Tag(6)
  UNREAD,
  @Tag(7)
  OK;

  /** The minute of these states, which is also where the shipped alerts begin. */
  public static final long OVERDUE_MILLIS = 60_000;

  /** What one measurement shows, which is never {@link #STALLED}: that takes two. */
  public static GroupState of(Lag lag, int topicMembers, int groupMembers) {
    if (lag.stopped()) {
      return STOPPED;
    } else if (lag.records() == 0) {
      return lag.estimated() ? UNKNOWN : OK;
    } else if (topicMembers == 0) {
      return groupMembers == 0 ? NO_MEMBERS : UNREAD;
    }
    return lag.millis() >= OVERDUE_MILLIS ? BEHIND : OK;
  }

  /** Reads a {@link #label}, or throws a {@link KeelException} that lists them. */
  public static GroupState parse(String label) {
    return Stream.of(values())
        .filter(state -> state.label().equalsIgnoreCase(label))
        .findFirst()
        .orElseThrow(
            () ->
                KeelException.refused(
                    ErrorCode.BAD_REQUEST,
                    Stream.of(values())
                        .map(GroupState::label)
                        .collect(joining(", ", "Give one of these states: ", "."))));
  }

  /** Its name in metrics, in JSON and on the command line. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
