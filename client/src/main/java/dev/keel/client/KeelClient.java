package dev.keel.client;

import dev.keel.client.internal.InternalClient;
import dev.keel.common.Done;
import dev.keel.common.KeelException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * An application's connection to a cluster. One client runs any number of producers, readers and
 * consumers on one thread, with one connection to each broker that it needs (and for half a minute
 * another, to its bootstrap broker). The client and everything it creates are thread-safe.
 *
 * <p>Futures complete on the client's thread, so code chained to them must not block. They fail
 * with a {@link KeelException}, whose outcome says whether the operation was refused, and so had no
 * effect, or whether its effect is unknown.
 */
public interface KeelClient extends AutoCloseable {
  /**
   * Creates a client with a thread of its own. It connects when it is first used.
   *
   * @param servers any of the cluster's brokers, as {@code HOST:PORT[,HOST:PORT...]}
   */
  static KeelClient connect(String servers) {
    return connect(servers, ClientOptions.DEFAULT);
  }

  /** As {@link #connect(String)}, with options. */
  static KeelClient connect(String servers, ClientOptions options) {
    return InternalClient.connect(servers, options);
  }

  Producer producer();

  Producer producer(ProducerOptions options);

  /** Begins to read a topic, outside any group. */
  CompletableFuture<Reader> read(String topic, Start start);

  /** Subscribes with {@link SubscribeOptions#DEFAULT}. */
  default Subscriber subscribe(String group, List<String> topics, RecordHandler handler) {
    return subscribe(group, topics, SubscribeOptions.DEFAULT, handler);
  }

  /**
   * Joins a consumer group, creating it if need be, and runs {@code handler} on this member's share
   * of the records. It returns at once.
   *
   * @throws KeelException with {@code BAD_REQUEST} if a name is malformed
   */
  Subscriber subscribe(
      String group, List<String> topics, SubscribeOptions options, RecordHandler handler);

  /**
   * Joins a consumer group, creating it if need be, for an application that polls and commits by
   * itself. Most should {@link #subscribe}.
   *
   * @param start where the group begins in topics that it has not read before
   */
  CompletableFuture<GroupConsumer> join(String group, List<String> topics, Start start);

  Admin admin();

  /**
   * Stops the subscriptions, gives producers a few seconds to finish and members to leave, then
   * fails whatever remains.
   */
  CompletableFuture<Done> shutDown();

  /** Waits for {@link #shutDown}, so it must not be called on the client's own thread. */
  @Override
  void close();
}
