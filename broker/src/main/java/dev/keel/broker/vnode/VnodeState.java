package dev.keel.broker.vnode;

import dev.keel.broker.group.state.Groups;
import dev.keel.broker.group.state.SavedGroups;
import dev.keel.broker.raft.StateMachine;
import dev.keel.broker.topic.state.SavedTopics;
import dev.keel.broker.topic.state.Topics;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Result;
import java.util.ArrayList;
import java.util.List;

/**
 * The replicated state of one vnode. Followers keep it too, so a new leader has nothing to load.
 */
final class VnodeState implements StateMachine<VnodeCommand, Done> {
  private static final int PIECE_BYTES = 512 << 10;

  /** One item of a snapshot. */
  sealed interface Item {
    record OfTopics(SavedTopics item) implements Item {}

    record OfGroups(SavedGroups item) implements Item {}
  }

  /** Items are encoded one by one, so that a piece can be ended when it is large enough. */
  record Piece(List<Bytes> items) {}

  private static final Codec<Item> ITEMS = Codec.of(Item.class);
  private static final Codec<Piece> PIECES = Codec.of(Piece.class);

  private Topics topics = new Topics();
  private Groups groups = new Groups();

  Topics topics() {
    return topics;
  }

  Groups groups() {
    return groups;
  }

  @Override
  public Result<Done> apply(VnodeCommand command, Term term) {
    return switch (command) {
      case VnodeCommand.ForTopics(var change) -> topics.apply(change);
      case VnodeCommand.ForGroups(var change) -> groups.apply(change, term);
    };
  }

  @Override
  public List<Bytes> snapshot() {
    List<Bytes> items = new ArrayList<>();
    topics.save(item -> items.add(ITEMS.encode(new Item.OfTopics(item))));
    groups.save(item -> items.add(ITEMS.encode(new Item.OfGroups(item))));
    List<Bytes> pieces = new ArrayList<>();
    int first = 0;
    int bytes = 0;
    for (int next = 1; next <= items.size(); next++) {
      bytes += items.get(next - 1).length();
      if (bytes >= PIECE_BYTES || next == items.size()) {
        pieces.add(PIECES.encode(new Piece(items.subList(first, next))));
        first = next;
        bytes = 0;
      }
    }
    return pieces;
  }

  @Override
  public void restore(List<Bytes> snapshot) {
    topics = new Topics();
    groups = new Groups();
    for (Bytes piece : snapshot) {
      for (Bytes encoded : PIECES.decode(piece).items()) {
        switch (ITEMS.decode(encoded)) {
          case Item.OfTopics(var item) -> topics.restore(item);
          case Item.OfGroups(var item) -> groups.restore(item);
        }
      }
    }
  }
}
