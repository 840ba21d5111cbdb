package dev.keel.protocol.result;

/** Why an operation failed. The order is part of the wire format: add new codes at the end. */
public enum ErrorCode {
  /** A name, a setting or a request is malformed. */
  BAD_REQUEST,
  TOO_LARGE,
  NO_SUCH_TOPIC,
  NO_SUCH_GROUP,
  /** The request does not fit the present state: a topic exists with other settings, say. */
  CONFLICT,
  /** The cursor is damaged, or belongs to another topic or group. */
  INVALID_CURSOR,
  /** Retention has deleted records that lay ahead of the cursor. */
  CURSOR_EXPIRED,
  STALE_TERM,
  STALE_GENERATION,
  /** The member has left or timed out, or never joined. */
  UNKNOWN_MEMBER,
  /** The member does not hold the keys that it asked for. */
  NOT_OWNER,
  /** The brokers that could answer cannot be reached just now. */
  UNAVAILABLE,
  OVERLOADED,
  /** The brokers are running, but {@code keel cluster init} has not been. */
  NOT_INITIALIZED,
  /** The other end belongs to another cluster. */
  WRONG_CLUSTER,
  /** The client, producer, consumer or reader was closed. */
  CLOSED,
  /** This broker does not lead the vnode. Libraries look for the one that does. */
  NOT_LEADER,
  /** This broker cannot serve the segment. Libraries ask the topic's vnode where to go. */
  MOVED,
  /** An earlier batch of this producer was not taken. Libraries send both again, in order. */
  OUT_OF_ORDER,
  /** This broker can reach fewer than half of the cluster's brokers. Libraries try elsewhere. */
  MINORITY,
  /** The brokers that would store the record have no room for it. Libraries keep trying. */
  DISK_FULL
}
