package dev.keel.broker.vnode;

import dev.keel.broker.group.state.GroupSnapshotItem;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.broker.raft.api.StateMachine;
import dev.keel.broker.topic.state.TopicSnapshotItem;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Result;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The replicated state of one vnode. Followers keep it too, so a new leader has nothing to load.
 */
final class VnodeState implements StateMachine<VnodeCommand, Done> {
  private static final int CHUNK_BYTES = 512 << 10;

  /** One item of a snapshot. */
  sealed interface Item {
    @Tag(1)
    record OfTopics(TopicSnapshotItem item) implements Item {}

    @Tag(2)
    record OfGroups(GroupSnapshotItem item) implements Item {}
  }

  record Snapshot(List<Item> items) {}

  private static final Codec<Snapshot> CODEC = Codec.of(Snapshot.class);

  private TopicStateMachine topics = new TopicStateMachine();
  private GroupStateMachine groups = new GroupStateMachine();

  TopicStateMachine topics() {
    return topics;
  }

  GroupStateMachine groups() {
    return groups;
  }

  @Override
  public Result<Done> apply(VnodeCommand command, Term term) {
    return switch (command) {
      case VnodeCommand.ForTopics(var change) -> topics.apply(change);
      case VnodeCommand.ForGroups(var change) -> groups.apply(change, term);
    };
  }

  /** Chunks are cut at a fixed size, so that no one topic or group can outgrow a chunk. */
  @Override
  public List<Bytes> snapshot() {
    List<Item> items = new ArrayList<>();
    topics.save(item -> items.add(new Item.OfTopics(item)));
    groups.save(item -> items.add(new Item.OfGroups(item)));
    Bytes whole = CODEC.encode(new Snapshot(items));
    List<Bytes> chunks = new ArrayList<>();
    for (int from = 0; from < whole.length(); from += CHUNK_BYTES) {
      chunks.add(whole.slice(from, Math.min(CHUNK_BYTES, whole.length() - from)));
    }
    return chunks;
  }

  @Override
  public void restore(List<Bytes> snapshot) {
    ByteBuffer whole = ByteBuffer.allocate(snapshot.stream().mapToInt(Bytes::length).sum());
    snapshot.forEach(chunk -> whole.put(chunk.buffer()));
    topics = new TopicStateMachine();
    groups = new GroupStateMachine();
    for (Item saved : CODEC.decode(Bytes.wrap(whole.array())).items()) {
      switch (saved) {
        case Item.OfTopics(var item) -> topics.restore(item);
        case Item.OfGroups(var item) -> groups.restore(item);
      }
    }
  }
}
