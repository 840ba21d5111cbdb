package dev.keel.common;

import dev.keel.protocol.Tag;

/** Why an operation failed. */
public enum ErrorCode {
  /** A name, a setting or a request is malformed. */
  @Tag(0)
  BAD_REQUEST,
  @Tag(1)
  TOO_LARGE,
  @Tag(2)
  NO_SUCH_TOPIC,
  @Tag(3)
  NO_SUCH_GROUP,
  /** The request does not fit the present state: a topic exists with other settings, say. */
  @Tag(4)
  CONFLICT,
  /** The cursor is damaged, or belongs to another topic or group. */
  @Tag(5)
  INVALID_CURSOR,
  /** Retention has deleted records that lay ahead of the cursor. */
  @Tag(6)
  CURSOR_EXPIRED,
  @Tag(7)
  STALE_TERM,
  @Tag(8)
  STALE_GENERATION,
  /** The member has left or timed out, or never joined. */
  @Tag(9)
  UNKNOWN_MEMBER,
  /** The member does not own the keys that it asked for. */
  @Tag(10)
  NOT_OWNER,
  /** The brokers that could answer cannot be reached just now. */
  @Tag(11)
  UNAVAILABLE,
  @Tag(12)
  OVERLOADED,
  /** The brokers are running, but {@code keel cluster init} has not been. */
  @Tag(13)
  NOT_INITIALIZED,
  /** The other end belongs to another cluster. */
  @Tag(14)
  WRONG_CLUSTER,
  /** The client, producer, consumer or reader was closed. */
  @Tag(15)
  CLOSED,
  /** This broker does not lead the vnode. Libraries look for the one that does. */
  @Tag(16)
  NOT_LEADER,
  /** This broker cannot serve the segment. Libraries ask the topic's vnode where to go. */
  @Tag(17)
  MOVED,
  /** An earlier batch of this producer was not taken. Libraries send both again, in order. */
  @Tag(18)
  OUT_OF_ORDER,
  /** This broker can reach fewer than half of the cluster's brokers. Libraries try elsewhere. */
  @Tag(19)
  MINORITY,
  /** The brokers that would store the record have no free space. Libraries keep trying. */
  @Tag(20)
  DISK_FULL,
  /** The caller gave no access token, or one that is wrong or has been revoked. */
  @Tag(21)
  UNAUTHENTICATED,
  /** The caller's access token lacks a right that the operation needs. */
  @Tag(22)
  FORBIDDEN,
  /**
   * The cursor may have missed records, and only brokers that are lost for good could tell. Skip
   * what has expired to carry on.
   */
  @Tag(23)
  POSSIBLE_GAP,
  /**
   * The other end is of another version: it does not know the request, or has answered with a code
   * that this build does not know.
   */
  @Tag(value = 30, fallback = true)
  UNSUPPORTED;

  /** Whether a reader gets past it by skipping what has expired. */
  public boolean isSkippable() {
    return this == CURSOR_EXPIRED || this == POSSIBLE_GAP;
  }
}
