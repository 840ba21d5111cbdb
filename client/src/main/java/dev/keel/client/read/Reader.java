package dev.keel.client.read;

import static java.util.Objects.requireNonNull;

import dev.keel.client.session.ClientSession;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.topic.ResolvedStart;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.Resolve;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Reads one topic from a cursor, outside any group. Each key's records come in their order. */
public final class Reader implements AutoCloseable {
  private final ClientSession session;
  private final PollDispatcher dispatcher;
  private final ClientSession.Part part =
      new ClientSession.Part() {
        @Override
        public void finish(Callback<Done> done) {
          abort();
          done.ok(Done.DONE);
        }

        @Override
        public void abort() {
          dispatcher.close();
          session.remove(this);
        }
      };

  private Reader(ClientSession session, RecordStreams streams, ResolvedStart resolvedStart) {
    this.session = session;
    this.dispatcher = new PollDispatcher(session, streams, PollDispatcher.Owner.NONE);
    dispatcher.read(
        resolvedStart.layout().topic(),
        resolvedStart.layout().id(),
        resolvedStart.positions(),
        KeySet.ALL);
    session.add(part);
  }

  /** Applications call {@code KeelClient.read}. */
  public static CompletableFuture<Reader> open(
      ClientSession session, RecordStreams streams, String topic, Start start) {
    requireNonNull(topic);
    requireNonNull(start);
    return session.submit(
        done ->
            session.call(
                new Resolve(new TopicName(topic), start),
                done.delegateFailure(
                    resolvedStart -> {
                      Reader reader = new Reader(session, streams, resolvedStart);
                      done.ok(reader);
                      if (done.isAbandoned()) {
                        reader.close();
                      }
                    })));
  }

  /**
   * Gives up to {@code max} records as soon as there are any, or none after {@code wait}. One poll
   * may be outstanding at a time; if its future is cancelled, its records go to the next.
   *
   * <p>Failures of brokers are ridden out, and a poll fails only for a lasting reason, such as
   * {@code CURSOR_EXPIRED}. The exception is a reader that has yet to reach the topic's end once:
   * if it has nothing to give well after {@code wait}, that is {@code UNAVAILABLE}, and it may poll
   * again.
   */
  public CompletableFuture<Page> poll(int max, Duration wait) {
    requireNonNull(wait);
    return session.submitPoll(
        done ->
            dispatcher.poll(
                max,
                wait,
                done.from(records -> new Page(records, new Cursor(dispatcher.positions(), null)))));
  }

  /**
   * Carries on from the oldest records that are kept, wherever retention has overtaken the reader.
   */
  public CompletableFuture<Done> skipExpired() {
    return session.submit(dispatcher::skipExpired);
  }

  @Override
  public void close() {
    session.execute(new CompletableFuture<>(), part::abort);
  }
}
