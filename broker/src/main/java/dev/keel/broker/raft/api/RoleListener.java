package dev.keel.broker.raft.api;

import dev.keel.protocol.cluster.LeaderHint;
import org.jspecify.annotations.Nullable;

/**
 * Is notified when a replica gains or loses leadership, on the control loop, and never from inside
 * a call to Raft.
 *
 * @param <C> the group's commands
 * @param <R> what they answer
 */
public interface RoleListener<C, R> {
  /** This replica leads, and has applied everything that earlier terms committed. */
  void lead(Leadership<C, R> leadership);

  /** The last {@link Leadership} is over. It is called once after each {@link #lead}. */
  void resign();

  /** The leader that this replica knows of has changed, perhaps to itself, or to none. */
  void leaderIs(@Nullable LeaderHint leader);
}
