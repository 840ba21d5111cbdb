package dev.keel.raft.fuzz;

import static dev.keel.protocol.Invariant.check;

import dev.keel.common.Bytes;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftSnapshot;
import java.util.List;
import java.util.stream.LongStream;

/** A state machine whose state covers every entry so far, so a missing one shows ever after. */
final class Digest {
  private static final int MOST_CHUNKS = 4;

  private long index;
  private long value;

  long index() {
    return index;
  }

  long value() {
    return value;
  }

  void apply(LogEntry entry) {
    check(entry.index() == index + 1, "entries are applied in order");
    index++;
    value = 1_000_003 * value + entry.term();
    if (entry.payload() instanceof RaftEntryPayload.Commands commands
        && !commands.encoded().isEmpty()) {
      value = 31 * value + commands.encoded().getFirst().hashCode();
    }
  }

  void restore(RaftSnapshot snapshot) {
    index = snapshot.index();
    value = Long.parseLong(snapshot.chunks().getFirst().toUtf8());
    check(snapshot.chunks().equals(chunks()), "a snapshot arrives whole");
  }

  List<Bytes> chunks() {
    return LongStream.rangeClosed(0, Math.floorMod(value, MOST_CHUNKS))
        .mapToObj(number -> Bytes.utf8(Long.toString(value + number)))
        .toList();
  }
}
