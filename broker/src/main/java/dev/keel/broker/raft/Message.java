package dev.keel.broker.raft;

import dev.keel.broker.raft.LedgerRecord.Entry;
import dev.keel.broker.raft.LedgerRecord.Piece;
import dev.keel.protocol.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's messages as they travel, each in an {@link Envelope}.
 *
 * <p>A {@code round} numbers the leader's confirming rounds within its term. A {@code flow} numbers
 * the requests to one follower whose answer the leader waits for, and is zero on the others.
 */
public sealed interface Message {

  @Tag(1)
  record Append(
      int term,
      long round,
      long flow,
      long previousIndex,
      int previousTerm,
      long commitIndex,
      List<Entry> entries)
      implements Message {}

  @Tag(2)
  record Appended(int term, long round, long flow, long lastIndex) implements Message {}

  @Tag(3)
  record Mismatch(int term, long round, long flow, long nextIndex) implements Message {}

  /** Offers a snapshot, or with a {@code piece}, delivers part of it. */
  @Tag(4)
  record Snapshot(
      int term,
      long round,
      long flow,
      long lastIndex,
      int lastTerm,
      int pieceCount,
      Members members,
      @Nullable Piece piece)
      implements Message {}

  @Tag(5)
  record PieceWanted(int term, long round, long flow, long lastIndex, int number)
      implements Message {}

  @Tag(6)
  record AskPreVote(int term, long lastIndex, int lastTerm) implements Message {}

  @Tag(7)
  record PreVote(int term, boolean granted) implements Message {}

  /** A voter that has a live leader refuses it if it is {@code sticky}. */
  @Tag(8)
  record AskVote(int term, long lastIndex, int lastTerm, boolean sticky) implements Message {}

  @Tag(9)
  record Vote(int term, boolean granted) implements Message {}

  @Tag(10)
  record TakeOver(int term, long lastIndex, int lastTerm) implements Message {}
}
