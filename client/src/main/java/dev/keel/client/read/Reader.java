package dev.keel.client.read;

import dev.keel.client.session.Session;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.topic.Origin;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.Resolve;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Reads one topic from a cursor, outside any group. Each key's records come in their order. */
public final class Reader implements AutoCloseable {
  private final Session session;
  private final Inbox inbox;

  private Reader(Session session, Streams streams, Origin origin) {
    this.session = session;
    this.inbox = new Inbox(session, streams, Inbox.Owner.NONE);
    inbox.read(origin.layout().topic(), origin.layout().id(), origin.positions(), KeySet.ALL);
  }

  /** Applications call {@code KeelClient.read}. */
  public static CompletableFuture<Reader> open(
      Session session, Streams streams, String topic, Start start) {
    return session.submit(
        done ->
            session.call(
                new Resolve(new TopicName(topic), start),
                done.after(origin -> done.ok(new Reader(session, streams, origin)))));
  }

  /**
   * Gives up to {@code max} records as soon as there are any, or none after {@code wait}. One poll
   * may be outstanding at a time. Failures of brokers are ridden out; a poll fails only for a
   * lasting reason, such as {@code CURSOR_EXPIRED}.
   */
  public CompletableFuture<Page> poll(int max, Duration wait) {
    return session.submit(
        done ->
            inbox.poll(
                max,
                wait,
                done.after(
                    records -> done.ok(new Page(records, new Cursor(inbox.positions(), null))))));
  }

  /**
   * Carries on from the oldest records that are kept, wherever retention has overtaken the reader.
   */
  public CompletableFuture<Done> skipExpired() {
    return session.submit(inbox::skipExpired);
  }

  @Override
  public void close() {
    session.execute(new CompletableFuture<>(), inbox::close);
  }
}
