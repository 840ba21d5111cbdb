package dev.keel.client.internal.group;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Delivery;
import dev.keel.client.internal.read.RecordStreams;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A remote member's successive fetches, one at a time. A fetch that carries on from the last one,
 * under the same token, takes over its open streams and the batches that they have read ahead.
 */
public final class FetchSession implements AutoCloseable {
  private final ClientSession session;
  private final RecordStreams streams;
  private final AcknowledgedPositions acknowledged;
  private final TopicAuthorizer authorizer;
  private @Nullable FetchOperation last;

  FetchSession(
      ClientSession session,
      RecordStreams streams,
      AcknowledgedPositions acknowledged,
      TopicAuthorizer authorizer) {
    this.authorizer = authorizer;
    this.session = session;
    this.streams = streams;
    this.acknowledged = acknowledged;
  }

  /** Reads the member's keys. It counts as a heartbeat for as long as it waits. */
  public CompletableFuture<Delivery> fetch(FetchRequest fetch) {
    requireNonNull(fetch);
    return session.submit(
        done -> {
          last = new FetchOperation(session, streams, acknowledged, authorizer, fetch, last, done);
          last.start();
        });
  }

  /** Ends any fetch under way, and closes the streams. */
  @Override
  public void close() {
    session.execute(
        new CompletableFuture<Done>(),
        () -> {
          if (last != null) {
            last.cancel();
          }
        });
  }
}
