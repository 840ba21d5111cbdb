package dev.keel.client.internal.group;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Delivery;
import dev.keel.client.Start;
import dev.keel.client.internal.read.RecordStreams;
import dev.keel.client.internal.read.StartPositions;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.protocol.wire.GroupRequest.Leave;
import dev.keel.protocol.wire.GroupRequest.Sync;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The group protocol as stateless calls, for a remote member such as an HTTP client. Each call may
 * go through a different gateway, and the member's token is never refreshed for it.
 */
public final class GroupCalls {
  private final ClientSession session;
  private final RecordStreams streams;
  private final AcknowledgedPositions acknowledged;

  public GroupCalls(ClientSession session, RecordStreams streams) {
    this.session = session;
    this.streams = streams;
    this.acknowledged = new AcknowledgedPositions(session);
  }

  public CompletableFuture<Assignment> join(String group, List<String> topics, Start start) {
    return join(group, topics, start, null, false);
  }

  /** {@code owner} is that of the caller's access token, and is charged for a new group. */
  public CompletableFuture<Assignment> join(
      String group, List<String> topics, Start start, @Nullable String owner, boolean again) {
    requireNonNull(group);
    StartPosition position = StartPositions.of(start);
    List<String> names = List.copyOf(topics);
    return session.submit(
        done -> {
          var join = JoinOperation.request(session, group, names, position).by(owner);
          JoinOperation.run(session, again ? join.repeated(join.nonce()) : join, done);
        });
  }

  /** Extends the member's session by ten seconds, and gives its current token. */
  public CompletableFuture<Assignment> heartbeat(MemberRef memberRef) {
    requireNonNull(memberRef);
    return session.submit(
        done -> session.call(new Sync(memberRef.group(), memberRef.member(), false), done));
  }

  /**
   * Reads the member's keys. It counts as a heartbeat for as long as it waits, so cancel the future
   * once the member has gone.
   */
  public CompletableFuture<Delivery> fetch(FetchRequest fetch) {
    return fetch(fetch, TopicAuthorizer.ALLOW_ALL);
  }

  public CompletableFuture<Delivery> fetch(FetchRequest fetch, TopicAuthorizer authorizer) {
    FetchSession once = openFetchSession(authorizer);
    CompletableFuture<Delivery> delivery = once.fetch(fetch);
    var unused = delivery.whenComplete((records, thrown) -> once.close());
    return delivery;
  }

  public FetchSession openFetchSession(TopicAuthorizer authorizer) {
    return new FetchSession(session, streams, acknowledged, authorizer);
  }

  /**
   * Commits a cursor, if there is one. With {@code release} it then gives up the revoked keys. It
   * fails with {@code NOT_OWNER} unless it can cover all records delivered under the cursor.
   */
  public CompletableFuture<Done> commit(
      MemberRef memberRef, FencingToken token, @Nullable Cursor cursor, boolean release) {
    requireNonNull(memberRef);
    requireNonNull(token);
    DecodedCursor given =
        cursor != null
            ? DecodedCursor.of(cursor)
            : new DecodedCursor(Map.of(), DecodedCursor.Issuer.of(memberRef, token.generation()));
    return session.submit(
        done ->
            session.call(
                new Commit(
                    memberRef.group(),
                    memberRef.member(),
                    token,
                    new DecodedCursor(given.positions(), given.issuer()),
                    release,
                    session.signedEnds().of(given, given.signedEnds())),
                done));
  }

  public CompletableFuture<Done> leave(MemberRef memberRef) {
    requireNonNull(memberRef);
    return session.submit(
        done -> session.call(new Leave(memberRef.group(), memberRef.member()), done));
  }
}
