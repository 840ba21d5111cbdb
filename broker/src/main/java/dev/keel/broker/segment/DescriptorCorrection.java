package dev.keel.broker.segment;

import dev.keel.protocol.cluster.RecoveryFence;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.topic.TailMark;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies.CurrentSettings;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies.Needed;
import dev.keel.storage.SegmentStore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Corrects, by an audit's answers, the descriptors of a history that an operator has given up. A
 * recovery would otherwise take them for changes that only this broker had heard of.
 */
final class DescriptorCorrection {
  private final SegmentStore store;

  /** These were committed before the vnodes were asked, so in one history no answer is older. */
  private final Map<SegmentId, SegmentDescriptor> asked = new LinkedHashMap<>();

  DescriptorCorrection(SegmentStore store) {
    this.store = store;
  }

  void add(SegmentDescriptor stored) {
    asked.put(stored.segment().id(), stored);
  }

  void hear(Needed answer) {
    asked.forEach(
        (id, before) -> {
          TailMark mark = answer.tails().get(id);
          CurrentSettings current = answer.owned().get(id.topic());
          if (mark != null) {
            correct(id, stored -> marked(stored, mark));
          }
          if (current != null
              && (mark == null || !mark.neverOpened())
              && isOfAnotherHistory(before, current)) {
            correct(
                id,
                stored ->
                    stored.settingsVersion() == before.settingsVersion()
                        ? stored.withSettings(current.settings(), current.version(), current.term())
                        : stored);
          }
        });
  }

  /** A revival may have moved the segment's end back since the last mark, and a recovery on. */
  private SegmentDescriptor marked(SegmentDescriptor stored, TailMark mark) {
    TailMark old = stored.tail();
    if (old != null && (old.neverOpened() || mark.neverOpened())) {
      return stored;
    }
    boolean hasTail = mark.neverOpened() || store.end(stored.segment().id()) > mark.from();
    return stored.withTail(hasTail ? mark : null);
  }

  private void correct(SegmentId id, UnaryOperator<SegmentDescriptor> change) {
    SegmentDescriptor stored = SegmentDescriptor.decode(store.descriptor(id));
    SegmentDescriptor corrected = stored == null ? null : change.apply(stored);
    if (corrected != null && !corrected.equals(stored)) {
      store.describe(id, corrected.encode());
    }
  }

  private static boolean isOfAnotherHistory(SegmentDescriptor stored, CurrentSettings current) {
    return stored.term().isAfter(current.term())
        || stored.settingsVersion() > current.version()
        || (!stored.settings().equals(current.settings())
            && (stored.settingsVersion() == current.version()
                || RecoveryFence.hasJumped(stored.settingsVersion(), current.version())));
  }
}
