package dev.keel.client.internal.read;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Page;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.topic.ResolvedStart;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.Resolve;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The {@link Reader}: it hands each call from the application thread to a {@link PollDispatcher} on
 * the loop.
 */
public final class KeelReader implements Reader {
  private final ClientSession session;
  private final PollDispatcher dispatcher;
  private final ClientSession.Resource resource =
      new ClientSession.Resource() {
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

  private KeelReader(
      ClientSession session,
      RecordStreams streams,
      PollDispatcher.Owner owner,
      ResolvedStart resolvedStart) {
    this.session = session;
    this.dispatcher = new PollDispatcher(session, streams, owner);
    dispatcher.read(
        resolvedStart.layout().topic(),
        resolvedStart.layout().id(),
        resolvedStart.positions(),
        KeySet.ALL);
    session.add(resource);
  }

  public static CompletableFuture<Reader> open(
      ClientSession session,
      RecordStreams streams,
      PollDispatcher.Owner owner,
      String topic,
      Start start) {
    requireNonNull(topic);
    StartPosition position = StartPositions.of(start);
    return session.submit(
        done ->
            session.call(
                new Resolve(new TopicName(topic), position),
                done.delegateFailure(
                    resolvedStart -> {
                      Reader reader = new KeelReader(session, streams, owner, resolvedStart);
                      done.ok(reader);
                      if (done.isCancelled()) {
                        reader.close();
                      }
                    })));
  }

  @Override
  public CompletableFuture<Page> poll(int max, Duration wait) {
    requireNonNull(wait);
    return session.submitPoll(
        done ->
            dispatcher.poll(
                max,
                wait,
                done.mapFrom(
                    records ->
                        new Page(records, new DecodedCursor(dispatcher.positions(), null)))));
  }

  @Override
  public CompletableFuture<Done> skipExpired() {
    return session.submit(dispatcher::skipExpired);
  }

  @Override
  public void close() {
    session.execute(new CompletableFuture<>(), resource::abort);
  }
}
