package dev.keel.client;

import dev.keel.common.Done;
import dev.keel.common.NewRecord;
import java.util.concurrent.CompletableFuture;

/**
 * Publishes records to any topics. It batches and pipelines by itself, and retries through failures
 * of brokers without storing anything twice. Records of one key keep the order in which they were
 * sent.
 */
public interface Producer extends AutoCloseable {
  /** Sends a record whose key and value are text, in UTF-8. */
  CompletableFuture<Receipt> send(String topic, String key, String value);

  /** Completes once a majority of replicas has flushed (fsynced) the record. It never blocks. */
  CompletableFuture<Receipt> send(String topic, NewRecord record);

  /**
   * Whether the next record would fit the buffer. A fast sender waits for {@link #room} when it is
   * not.
   */
  boolean hasRoom();

  /** Completes once at least half of the buffer is free. */
  CompletableFuture<Done> room();

  /** Completes once every record sent so far has succeeded or failed. Their futures say which. */
  CompletableFuture<Done> flush();

  /** Takes no more records. Those already sent carry on. */
  @Override
  void close();
}
