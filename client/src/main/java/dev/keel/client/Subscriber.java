package dev.keel.client;

import dev.keel.common.Done;
import dev.keel.common.KeelException;
import java.util.concurrent.CompletableFuture;

/**
 * A member of a consumer group that runs a {@link RecordHandler} on each record. It commits a
 * record only after its handler has returned, and in a rebalance releases keys once their records
 * are committed.
 */
public interface Subscriber extends AutoCloseable {
  /**
   * Blocks until the subscription has ended. The client's threads do not keep the JVM alive, so a
   * {@code main} method ends with this call.
   *
   * @throws KeelException if it could not join the group, or cannot go on, as with {@code
   *     CURSOR_EXPIRED}
   */
  void await();

  /** Completes when {@link #await} would return, and fails when that would throw. */
  CompletableFuture<Done> ended();

  /**
   * Stops fetching, gives the fetched records up to five seconds to be handled, commits what is
   * done, and leaves the group. A handler that is still running then is not interrupted, and its
   * record is delivered again.
   *
   * @return as {@link #ended}
   */
  CompletableFuture<Done> stop();

  /** Waits for {@link #stop}, and throws as {@link #await} does. */
  @Override
  void close();
}
