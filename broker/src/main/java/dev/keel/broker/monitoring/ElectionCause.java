package dev.keel.broker.monitoring;

/** Why a Raft group needed a new leader, as far as that leader can tell. */
enum ElectionCause {
  /** The replica has known no other leader since it started. */
  STARTUP,
  LEADER_FAILED,
  /** The old leader is still connected: it handed over, or was too slow. */
  TRANSFER
}
