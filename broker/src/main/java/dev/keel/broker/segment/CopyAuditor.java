package dev.keel.broker.segment;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.keel.broker.identity.LastAudit;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies.Described;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies.Needed;
import dev.keel.storage.SegmentStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Discards this broker's copies that no vnode needs. It audits a copy when a vnode asks, and all of
 * them, slowly, after each start and each return from a loss: a vnode forgets a disk that has been
 * away for days.
 *
 * <p>Every vnode is asked, since the store does not know which one owns a segment, and answers
 * after a ReadIndex round. The answer of the topic's owner is enough; a topic is known to be gone
 * only once all have answered, and its copies are then asked about again with their descriptors,
 * since a rollback may have taken back its creation. A vnode that needs a copy again after that has
 * it completed, which either cancels the audit or fills the copy anew.
 */
public final class CopyAuditor {
  private static final int COPIES_AT_ONCE = 500;
  private static final Duration BETWEEN_PAGES = Duration.ofSeconds(10);
  private static final int VNODES_WITHOUT_JITTER = 64;
  private static final Duration JITTER_PER_VNODE = Duration.ofSeconds(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final SegmentId BEFORE_ALL = new SegmentId(new TopicId(Long.MIN_VALUE), 0);

  private record Asked(SegmentId segment, Callback<Done> done) {}

  private final DataContext context;
  private final SegmentStore store;
  private final SegmentWriters writers;
  private final LastAudit lastAudit;
  private final GivenUpDiskRelease release;
  private final Deque<Asked> asked = new ArrayDeque<>();

  /** The end of each copy in the audit that is under way. */
  private final Map<SegmentId, Long> auditing = new LinkedHashMap<>();

  /** The copies whose vnodes need their descriptors, to list them as orphaned tails. */
  private final Set<SegmentId> toDescribe = new HashSet<>();

  private boolean inFlight;
  private @Nullable ClusterMap map;
  private boolean isGivenUp;

  /** Numbers the audits of all copies, so that a new one ends the last. */
  private int pass;

  /** Whether that audit has left a copy undecided, and so must be made again. */
  private boolean passIncomplete;

  /**
   * The epoch as of which that audit vouches for the copies, or zero if the disk was not serving.
   */
  private long passEpoch;

  public CopyAuditor(
      DataContext context,
      SegmentWriters writers,
      LastAudit lastAudit,
      GivenUpDiskRelease release) {
    this.release = release;
    this.lastAudit = lastAudit;
    this.context = context;
    this.store = context.store();
    this.writers = writers;
  }

  public void update(ClusterView view) {
    ClusterMap next = view.map();
    // A disk that hears of it while it runs starts again, and only that start's audit counts.
    isGivenUp |= map == null && view.isGivenUp(context.self());
    ClusterMap last = map;
    map = next;
    if (last != null && last.epoch() == next.epoch()) {
      return;
    }
    DiskId self = context.self();
    // A disk that a recovery has shut out may never join again, but its tails are to be listed.
    boolean isKnown = next.broker(self).isPresent() || next.fencedSince(self) > 0;
    boolean isDue =
        last == null
            || (next.isServing(self)
                && (!last.isServing(self) || next.wasGivenUpAfter(self, last.epoch())))
            || ((isGivenUp || isOverdue()) && next.ring().lastRecoveryEpoch() > last.epoch());
    if ((isKnown || isGivenUp) && isDue) {
      beginPass();
    }
  }

  /** Whether this disk has been lost, or off the roster, since it last audited all its copies. */
  boolean isOverdue() {
    return requireNonNull(map).wasGivenUpAfter(context.self(), lastAudit.epoch());
  }

  public void audit(SegmentId segment, Callback<Done> done) {
    asked.add(new Asked(segment, done));
    auditAsked();
  }

  /** A vnode wants this copy, whatever it has answered so far. */
  public void keep(SegmentId segment) {
    auditing.remove(segment);
  }

  /** Audits all copies again, if this disk has been allowed to begin an audit. */
  public void repeatPass() {
    if (pass > 0) {
      beginPass();
    }
  }

  private void beginPass() {
    passIncomplete = false;
    passEpoch = requireNonNull(map).isServing(context.self()) ? map.epoch() : 0;
    pass++;
    if (store.isEmpty()) {
      endPass();
    } else {
      schedulePage(pass, BEFORE_ALL);
    }
  }

  private void endPass() {
    if (passIncomplete || (isGivenUp && inFlight)) {
      beginPass();
    } else if (isGivenUp) {
      // A recovered vnode may have forgotten this disk's tails, until the next audit shows them.
      int ended = pass;
      release.await(() -> pass == ended);
    } else if (isOverdue() && passEpoch > 0) {
      lastAudit.advanceTo(passEpoch);
    }
  }

  /**
   * Each page asks every vnode. So on a large ring pages are rarer, and brokers that started
   * together do not all dial each other at once.
   */
  private void schedulePage(int ofPass, SegmentId after) {
    int furtherVnodes = context.router().ring().vnodes().size() - VNODES_WITHOUT_JITTER;
    Duration jitter =
        furtherVnodes <= 0
            ? Duration.ZERO
            : Duration.ofMillis(
                context.loop().random().nextLong(furtherVnodes * JITTER_PER_VNODE.toMillis()));
    context.loop().schedule(BETWEEN_PAGES.plus(jitter), () -> listPage(ofPass, after));
  }

  private void listPage(int ofPass, SegmentId after) {
    if (ofPass == pass) {
      store.segmentsAfter(
          after,
          COPIES_AT_ONCE,
          result -> {
            if (result instanceof Result.Ok<List<SegmentId>>(var page)) {
              auditPage(ofPass, page);
            } else {
              schedulePage(ofPass, after);
            }
          });
    }
  }

  private void auditPage(int ofPass, List<SegmentId> page) {
    if (!page.isEmpty()) {
      Gather.<SegmentId, Done>all(
          page,
          (segment, done) -> asked.add(new Asked(segment, done)),
          result -> {
            passIncomplete |= result instanceof Result.Failed;
            if (isGivenUp && !passIncomplete && page.size() == COPIES_AT_ONCE) {
              listPage(ofPass, page.getLast());
            } else {
              schedulePage(ofPass, page.getLast());
            }
          });
      auditAsked();
    } else if (ofPass == pass) {
      endPass();
    }
  }

  private void auditAsked() {
    if (inFlight || asked.isEmpty()) {
      return;
    }
    inFlight = true;
    List<Asked> batch =
        Stream.generate(asked::remove).limit(Math.min(asked.size(), COPIES_AT_ONCE)).toList();
    batch.forEach(each -> auditing.put(each.segment(), store.end(each.segment())));
    auditing.values().removeIf(end -> end == 0);
    new Inquiry(batch).begin();
  }

  /**
   * One asking of every vnode. It waits for no more answers once each topic's owner has given one.
   */
  private final class Inquiry {
    private final List<Asked> batch;
    private final List<SegmentId> copies = List.copyOf(auditing.keySet());
    private final Set<TopicId> unclaimed = new HashSet<>();
    private final List<Described> unheardOf = new ArrayList<>();

    /** The copies whose descriptors no vnode is given this time. */
    private final Set<SegmentId> undescribed = new HashSet<>();

    private final DescriptorCorrection correction = new DescriptorCorrection(store);

    /** The segments that have only a descriptor here. */
    private final List<SegmentId> empty = new ArrayList<>();

    private boolean over;

    Inquiry(List<Asked> batch) {
      this.batch = new ArrayList<>(batch);
      for (SegmentId copy : copies) {
        unclaimed.add(copy.topic());
        SegmentDescriptor stored = SegmentDescriptor.decode(store.descriptor(copy));
        if (stored != null && (toDescribe.remove(copy) || context.predatesRecovery(stored))) {
          unheardOf.add(
              new Described(
                  stored.topic(), stored.layoutVersion(), stored.segment(), store.end(copy)));
        } else if (stored != null) {
          undescribed.add(copy);
        }
      }
      batch.stream().map(Asked::segment).distinct().forEach(this::noteDescriptor);
    }

    private void noteDescriptor(SegmentId segment) {
      SegmentDescriptor stored = SegmentDescriptor.decode(store.descriptor(segment));
      if (stored != null) {
        correction.add(stored);
        if (!auditing.containsKey(segment)) {
          empty.add(segment);
          unclaimed.add(segment.topic());
        }
      }
    }

    void begin() {
      Ring ring = context.router().ring();
      Map<VnodeId, List<Described>> byOwner =
          unheardOf.stream().collect(groupingBy(copy -> ring.ownerOf(copy.topic().value())));
      Gather.<Vnode, Needed>all(
          unclaimed.isEmpty() ? List.of() : ring.vnodes(),
          (vnode, answered) ->
              context
                  .router()
                  .call(
                      new FindNeededCopies(
                          vnode.id(),
                          context.self(),
                          copies,
                          ring.lastHashOf(vnode),
                          byOwner.getOrDefault(vnode.id(), List.of()),
                          empty),
                      REQUEST_TIMEOUT,
                      result -> {
                        if (!over && result instanceof Result.Ok<Needed>(var answer)) {
                          hear(answer);
                        }
                        answered.complete(result);
                      }),
          all -> end(all instanceof Result.Ok ? Set.of() : unclaimed));
    }

    private void hear(Needed answer) {
      correction.hear(answer);
      answer.segments().forEach(auditing::remove);
      askAgainWithDescriptors(
          answer.neverOpened().stream()
              .filter(copy -> !toDescribe.contains(copy))
              .collect(toSet()));
      answer.owned().keySet().forEach(unclaimed::remove);
      if (unclaimed.isEmpty()) {
        end(Set.of());
      }
    }

    private void end(Set<TopicId> unknown) {
      if (!over) {
        over = true;
        // A recovered vnode knows no topic whose copies were all on lost brokers.
        auditing
            .keySet()
            .removeIf(
                copy ->
                    unclaimed.contains(copy.topic())
                        && context.predatesRecovery(
                            SegmentDescriptor.decode(store.descriptor(copy))));
        askAgainIfTopicIsGone(unknown);
        discardUnneeded(batch, unknown);
        auditing.clear();
        inFlight = false;
        auditAsked();
      }
    }

    private void askAgainIfTopicIsGone(Set<TopicId> unknown) {
      undescribed.removeIf(
          copy ->
              !auditing.containsKey(copy)
                  || !unclaimed.contains(copy.topic())
                  || unknown.contains(copy.topic()));
      auditing.keySet().removeAll(undescribed);
      askAgainWithDescriptors(undescribed);
    }

    /** Their audit ends only with the second answer, by when any tail among them is listed. */
    private void askAgainWithDescriptors(Set<SegmentId> again) {
      toDescribe.addAll(again);
      batch.stream().filter(each -> again.contains(each.segment())).forEach(asked::add);
      batch.removeIf(each -> again.contains(each.segment()));
    }
  }

  private void discardUnneeded(List<Asked> batch, Set<TopicId> unknown) {

    auditing.forEach(
        (segment, end) -> {
          if (!unknown.contains(segment.topic()) && store.end(segment) == end) {
            writers.abandon(segment);
            Mark.AUDIT_DISCARDS_A_COPY.reach();
            store.discard(segment);
          }
        });
    store.afterFlush(
        () -> {
          for (Asked each : batch) {
            if (unknown.contains(each.segment().topic())) {
              each.done()
                  .refuse(ErrorCode.UNAVAILABLE, "A vnode that may need the copy is silent.");
            } else {
              each.done().ok(Done.DONE);
            }
          }
        });
  }
}
