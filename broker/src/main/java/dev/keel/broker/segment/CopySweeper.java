package dev.keel.broker.segment;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.FenceTopic;
import dev.keel.protocol.wire.DataRequest.ListCopiedTopics;
import dev.keel.storage.SegmentStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells the leader of a vnode that is being recovered what this broker's copies say of its topics.
 */
public final class CopySweeper {
  private static final int COPIES_PER_PAGE = 500;
  private static final int BYTES_PER_PAGE = 1 << 20;
  private static final int BYTES_PER_PRODUCER = 20;

  private final DataContext context;
  private final SegmentStore store;
  private final SegmentWriters writers;
  private final CopyAuditor auditor;

  public CopySweeper(DataContext context, SegmentWriters writers, CopyAuditor auditor) {
    this.auditor = auditor;
    this.writers = writers;
    this.context = context;
    this.store = context.store();
  }

  /** With the order in its map, this broker has stopped the old writers, and begins no old copy. */
  public void answer(DataRequest.Sweep<?> request, Callback<?> done) {
    if (context.router().ring().at(request.firstHash()).fence().floor() < request.floor()) {
      done.refuse(ErrorCode.UNAVAILABLE, "This broker has not heard of the recovery yet.");
      return;
    }
    switch (request) {
      case ListCopiedTopics list ->
          store.segmentsAfter(
              list.after(),
              COPIES_PER_PAGE,
              done.delegateFailure(page -> list.replyTo(done).ok(topicsOf(page, list))));
      case FenceTopic fence ->
          store.segmentsAfter(
              fence.after(),
              COPIES_PER_PAGE,
              done.delegateFailure(
                  page -> {
                    FenceTopic.Copies copies = fence(page, fence);
                    store.afterFlush(() -> fence.replyTo(done).ok(copies));
                  }));
    }
  }

  /** One copy names its topic, so the next page begins after the rest of them. */
  private ListCopiedTopics.Topics topicsOf(List<SegmentId> page, ListCopiedTopics request) {
    Map<TopicId, TopicName> names = new LinkedHashMap<>();
    SegmentId last = null;
    for (SegmentId segment : page) {
      if (last != null && segment.compareTo(last) <= 0) {
        continue;
      }
      SegmentDescriptor descriptor = SegmentDescriptor.decode(store.descriptor(segment));
      last = descriptor == null ? segment : new SegmentId(segment.topic(), Long.MAX_VALUE);
      if (descriptor != null) {
        long hash = Ring.hashOf(descriptor.topic().value());
        if (request.firstHash() <= hash && hash <= request.lastHash()) {
          names.put(segment.topic(), descriptor.topic());
        }
      }
    }
    return new ListCopiedTopics.Topics(names, last);
  }

  private FenceTopic.Copies fence(List<SegmentId> page, FenceTopic request) {
    TopicId topic = request.after().topic();
    List<FenceTopic.Copy> copies = new ArrayList<>();
    List<Long> deleted = new ArrayList<>();
    SegmentId last = null;
    long bytes = 0;
    for (SegmentId segment : page) {
      if (!segment.topic().equals(topic) || segment.number() >= request.floor()) {
        last = null;
        break;
      }
      last = segment;
      boolean unfenced = !store.isFenced(segment);
      List<DiskId> lastFollowers = writers.takeFollowersAtRecovery(segment);
      store.fence(segment);
      Bytes stored = store.descriptor(segment);
      SegmentDescriptor descriptor = SegmentDescriptor.decode(stored);
      if (store.isDeleted(segment)) {
        deleted.add(segment.number());
      } else if (descriptor != null) {
        CopySummary intact = store.summary(segment);
        copies.add(
            new FenceTopic.Copy(
                descriptor,
                intact,
                store.damagedEnd(segment).orElse(intact.end()),
                unfenced,
                lastFollowers,
                store.start(segment)));
        bytes += stored.length() + (long) BYTES_PER_PRODUCER * intact.lastSequences().size();
      }
      if (bytes >= BYTES_PER_PAGE) {
        break;
      }
    }
    return new FenceTopic.Copies(
        copies, deleted, store.lowestKept(topic), last, auditor.isOverdue());
  }
}
