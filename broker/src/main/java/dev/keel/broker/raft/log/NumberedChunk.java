package dev.keel.broker.raft.log;

import dev.keel.common.Bytes;
import io.microraft.model.log.SnapshotChunk;

/** One chunk of the snapshot that was taken at {@code index}, as it is sent to a follower. */
public record NumberedChunk(
    long index, int term, int number, int count, RaftConfiguration configuration, Bytes state) {
  public static NumberedChunk of(SnapshotChunk chunk) {
    return new NumberedChunk(
        chunk.getIndex(),
        chunk.getTerm(),
        chunk.getSnapshotChunkIndex(),
        chunk.getSnapshotChunkCount(),
        RaftConfiguration.of(chunk.getGroupMembersView()),
        (Bytes) chunk.getOperation());
  }

  /** With bytes of its own, so that it does not keep the frame that it came in. */
  public NumberedChunk copy() {
    return new NumberedChunk(
        index, term, number, count, configuration, Bytes.wrap(state.toArray()));
  }

  public SnapshotChunk toChunk() {
    return MicroRaftModels.FACTORY
        .createSnapshotChunkBuilder()
        .setIndex(index)
        .setTerm(term)
        .setSnapshotChunkIndex(number)
        .setSnapshotChunkCount(count)
        .setOperation(state)
        .setGroupMembersView(configuration.view())
        .build();
  }
}
