package dev.keel.client.internal.group;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.MemberRef;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One fetch by a member that keeps its own token.
 *
 * @param cursor the previous fetch's cursor; keys that it does not cover start from the committed
 *     cursor. The fetch fails with {@code NOT_OWNER} if the cursor has uncommitted records of keys
 *     that the member has lost
 * @param skipExpired whether to carry on from the oldest records, if retention has overtaken it
 */
public record FetchRequest(
    MemberRef memberRef,
    FencingToken token,
    @Nullable Cursor cursor,
    int max,
    Duration maxWait,
    boolean skipExpired) {
  public FetchRequest {
    requireNonNull(memberRef);
    requireNonNull(token);
    requireNonNull(maxWait);
    cursor = cursor == null ? null : DecodedCursor.of(cursor);
    if (max < 1) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, "Ask for at least one record.");
    }
  }
}
