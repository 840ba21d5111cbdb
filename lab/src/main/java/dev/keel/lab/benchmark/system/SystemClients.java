package dev.keel.lab.benchmark.system;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** One generator process's clients of the system. */
public interface SystemClients extends AutoCloseable {
  /** Takes a record. Both buffers are only lent, from their positions to their limits. */
  interface Sink {
    void accept(String topic, ByteBuffer key, ByteBuffer value);
  }

  /** One producer. It is used by one thread at a time. */
  interface Feed {
    /**
     * Hands over a record, which the library retries for as long as the run lasts. It may block.
     */
    void send(String topic, byte[] key, byte[] value, Consumer<CallResult> answered);

    /** Whether the next {@link #send} is sure not to block. */
    default boolean isReady() {
      return false;
    }
  }

  /** Makes a feed. Those with the same client number may share connections, batches and routes. */
  Feed newFeed(int client);

  /**
   * Joins a group, which reads from the oldest record if it is new. It blocks, on the member's own
   * virtual thread. Members with the same client number may share connections and routes.
   */
  SystemMember join(int client, String group, List<String> topics, SystemMember.Listener listener);

  /**
   * Reads a topic from its start to its end, each key in order. Several threads may do so at once.
   */
  void audit(String topic, Sink sink);

  /**
   * How many look-ups these clients have made, and requests had redirected, refused or timed out.
   */
  long extraRequests();

  /** For each broker, by index, how many records these clients have sent to it. */
  long[] recordsSent();

  /** Drops everything at once. */
  @Override
  void close();
}
