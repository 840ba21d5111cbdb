package dev.keel.broker.raft.node;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.api.StateMachine;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.ReplicaRecovery;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Result;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftEntryPayload.Commands;
import dev.keel.runtime.Network;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes and applies each committed entry, and takes and installs a state machine's snapshots. */
public final class EntryApplier<C, R> {

  private static final long MIN_BYTES_WORTH_COMPACTING = 64 << 10;

  /**
   * The first chunk of a snapshot. The state machine's own chunks follow it.
   *
   * @param recoveryEpoch that of the last {@link ReplicaRecovery} that this state went through
   */
  record SnapshotHeader(@Nullable ReplicaMove committedMove, long recoveryEpoch) {}

  private final Codec<C> codec;
  private final StateMachine<C, R> machine;
  private final long minBytesBetweenSnapshots;
  private final Set<Bytes> lastChunks = Collections.newSetFromMap(new IdentityHashMap<>());
  private @Nullable ReplicaMove committedMove;
  private long recoveryEpoch;

  /** The size of the last snapshot's new chunks, which is what the next is expected to cost. */
  private long snapshotBytes;

  private long bytesSinceSnapshot;

  public EntryApplier(Codec<C> codec, StateMachine<C, R> machine, long minBytesBetweenSnapshots) {
    this.minBytesBetweenSnapshots = minBytesBetweenSnapshots;
    this.codec = codec;
    this.machine = machine;
  }

  /** The chunks of the snapshot with which a new group's log begins. */
  public static List<Bytes> firstSnapshot(List<Bytes> stateChunks) {
    return withHeader(new SnapshotHeader(null, 0), stateChunks);
  }

  private static List<Bytes> withHeader(SnapshotHeader header, List<Bytes> stateChunks) {
    Bytes first = Codec.of(SnapshotHeader.class).encode(header);
    return Stream.concat(Stream.of(first), stateChunks.stream()).toList();
  }

  static SnapshotHeader headerOf(List<Bytes> chunks) {
    return Codec.of(SnapshotHeader.class).decode(chunks.getFirst());
  }

  /** It counts as a move that has been made, so that no earlier one is taken up again. */
  void noteRecovery(ReplicaRecovery recovery) {
    recoveryEpoch = recovery.epoch();
    committedMove = new ReplicaMove(recovery.epoch(), List.of(), List.of(), false);
  }

  /** The latest move that has been committed. */
  @Nullable ReplicaMove committedMove() {
    return committedMove;
  }

  /** Waiting for the log to outgrow the state keeps a large state from being copied too often. */
  boolean wantsSnapshot() {
    return bytesSinceSnapshot > Math.max(minBytesBetweenSnapshots, snapshotBytes);
  }

  /** Whether a Raft log that must be rewritten anyway would be much smaller as a snapshot. */
  boolean isWorthCompacting() {
    return bytesSinceSnapshot > Math.max(MIN_BYTES_WORTH_COMPACTING, snapshotBytes / 2);
  }

  public List<Result<R>> apply(RaftEntryPayload payload) {
    return switch (payload) {
      case Commands commands -> apply(commands);
      case RaftEntryPayload.MembershipChange change -> List.of();
      case RaftEntryPayload.MoveIntent(ReplicaMove move) -> {
        committedMove = move.supersedes(committedMove) ? move : committedMove;
        yield List.of();
      }
    };
  }

  private List<Result<R>> apply(Commands commands) {
    bytesSinceSnapshot += commands.bytes();
    List<Result<R>> results = new ArrayList<>(commands.encoded().size());
    for (Bytes command : commands.encoded()) {
      results.add(machine.apply(codec.decode(command), commands.term()));
    }
    return results;
  }

  public List<Bytes> takeSnapshot() {
    List<Bytes> stateChunks = machine.snapshot();
    measure(stateChunks);
    return withHeader(new SnapshotHeader(committedMove, recoveryEpoch), stateChunks);
  }

  public void installSnapshot(List<Bytes> chunks) {
    SnapshotHeader header = headerOf(chunks);
    committedMove = header.committedMove();
    recoveryEpoch = header.recoveryEpoch();
    List<Bytes> stateChunks = chunks.subList(1, chunks.size());
    measure(stateChunks);
    machine.restore(stateChunks);
  }

  private void measure(List<Bytes> stateChunks) {
    check(!stateChunks.isEmpty(), "a snapshot has at least one chunk");
    check(
        stateChunks.stream().allMatch(chunk -> chunk.length() <= Network.MAX_FRAME_BYTES / 2),
        "each chunk of a snapshot fits in a frame");
    snapshotBytes =
        stateChunks.stream()
            .filter(chunk -> !lastChunks.contains(chunk))
            .mapToLong(Bytes::length)
            .sum();
    lastChunks.clear();
    lastChunks.addAll(stateChunks);
    bytesSinceSnapshot = 0;
  }
}
