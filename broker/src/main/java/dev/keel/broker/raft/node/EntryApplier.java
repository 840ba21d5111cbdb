package dev.keel.broker.raft.node;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.api.StateMachine;
import dev.keel.broker.raft.log.RaftEntryPayload;
import dev.keel.broker.raft.log.RaftEntryPayload.Commands;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** MicroRaft's state machine: it decodes each committed entry and applies it to the real one. */
public final class EntryApplier<C, R> implements io.microraft.statemachine.StateMachine {
  private static final long LEAST_BYTES_BETWEEN_SNAPSHOTS = 1 << 20;
  private static final long LEAST_BYTES_WORTH_COMPACTING = 64 << 10;

  /** The first piece of a snapshot. The state machine's own follow it. */
  record Head(@Nullable ReplicaMove aim) {}

  private final Codec<C> codec;
  private final StateMachine<C, R> machine;
  private @Nullable ReplicaMove aim;
  private long snapshotBytes;
  private long bytesSinceSnapshot;
  private @Nullable Throwable failure;

  public EntryApplier(Codec<C> codec, StateMachine<C, R> machine) {
    this.codec = codec;
    this.machine = machine;
  }

  /** The latest move that has been committed. */
  @Nullable ReplicaMove aim() {
    return aim;
  }

  /** Throws what the state machine threw. MicroRaft would log it and apply the next entry. */
  void throwIfBroken() {
    if (failure != null) {
      throw new IllegalStateException("A committed command could not be applied.", failure);
    }
  }

  /** Waiting for the log to outgrow the state keeps a large state from being copied too often. */
  boolean wantsSnapshot() {
    return bytesSinceSnapshot > Math.max(LEAST_BYTES_BETWEEN_SNAPSHOTS, snapshotBytes);
  }

  /** Whether a ledger that must be rewritten anyway would be much smaller as a snapshot. */
  boolean isWorthCompacting() {
    return bytesSinceSnapshot > Math.max(LEAST_BYTES_WORTH_COMPACTING, snapshotBytes / 2);
  }

  @Override
  public List<Result<R>> runOperation(long index, Object operation) {
    if (operation instanceof RaftEntryPayload.Aim(ReplicaMove move)) {
      aim = move.supersedes(aim) ? move : aim;
      return List.of();
    }
    Commands commands = (Commands) operation;
    bytesSinceSnapshot += commands.bytes();
    List<Result<R>> results = new ArrayList<>(commands.encoded().size());
    if (failure == null) {
      try {
        for (Bytes command : commands.encoded()) {
          results.add(machine.apply(codec.decode(command), commands.term()));
        }
      } catch (RuntimeException | Error e) {
        failure = e;
      }
    }
    return results;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    throwIfBroken();
    List<Bytes> pieces = machine.snapshot();
    measure(pieces);
    chunks.accept(Codec.of(Head.class).encode(new Head(aim)));
    pieces.forEach(chunks);
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    aim = Codec.of(Head.class).decode((Bytes) chunks.getFirst()).aim();
    List<Bytes> pieces = chunks.stream().skip(1).map(Bytes.class::cast).toList();
    measure(pieces);
    machine.restore(pieces);
  }

  @Override
  public Object getNewTermOperation() {
    return Commands.NONE;
  }

  private void measure(List<Bytes> pieces) {
    check(!pieces.isEmpty(), "a snapshot has at least one piece");
    check(
        pieces.stream().allMatch(piece -> piece.length() <= Network.MAX_FRAME_BYTES / 2),
        "each piece of a snapshot fits in a frame");
    snapshotBytes = pieces.stream().mapToLong(Bytes::length).sum();
    bytesSinceSnapshot = 0;
  }
}
