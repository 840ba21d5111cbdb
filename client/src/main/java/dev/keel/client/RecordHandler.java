package dev.keel.client;

/**
 * What a {@link Subscriber} does with each record. It may block. It is called on several threads at
 * once, but for one record of a key at a time, in that key's order.
 */
@FunctionalInterface
public interface RecordHandler {
  /**
   * Handles a record, and returns only once the effect is durable: the record may then be
   * committed. The same record can come again, so store {@link ReadRecord#id} with the effect.
   *
   * @throws Exception to have the record retried
   */
  void handle(ReadRecord record) throws Exception;
}
