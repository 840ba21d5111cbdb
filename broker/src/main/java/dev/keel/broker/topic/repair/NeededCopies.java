package dev.keel.broker.topic.repair;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.PossibleTail;
import dev.keel.broker.topic.state.RecoveryStep;
import dev.keel.broker.topic.state.RecoveryStep.Finding;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TailMark;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies.CurrentSettings;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies.Described;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies.Needed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides, for one audit, which of a broker's copies a vnode needs. A copy that may hold an
 * orphaned tail is needed until the verdict on that tail.
 *
 * <p>A copy of a retained segment is surplus only once three replicas have confirmed complete
 * copies during this audit. Neither the metadata nor gossip can show that those copies still exist.
 * Without three confirmations the holder becomes a replica again, since its copy may be the last.
 */
public final class NeededCopies {
  private final TopicContext context;
  private final TopicStateMachine topics;
  private final DiskId holder;
  private final List<SegmentId> copies;
  private final List<Described> unheardOf;
  private final List<SegmentId> empty;
  private final Set<SegmentId> needed = new LinkedHashSet<>();
  private final Set<SegmentId> neverOpened = new LinkedHashSet<>();
  private final Map<TopicId, CurrentSettings> owned = new LinkedHashMap<>();
  private final Map<SegmentId, TailMark> marks = new LinkedHashMap<>();

  /** The retained segments whose metadata does not name the holder. */
  private final List<SealedSegment> unlisted = new ArrayList<>();

  private final Map<SegmentId, Set<DiskId>> confirmedBy = new HashMap<>();

  public NeededCopies(TopicContext context, FindNeededCopies request) {
    this.context = context;
    this.topics = context.topics();
    this.holder = request.holder();
    this.copies = request.copies();
    this.unheardOf = request.unheardOf();
    this.empty = request.empty();
  }

  /** Must follow a ReadIndex round. */
  public void find(Callback<Needed> done) {
    Map<TopicId, List<Finding>> tails = new LinkedHashMap<>();
    for (Described copy : unheardOf) {
      tailOf(copy)
          .ifPresent(
              tail ->
                  tails
                      .computeIfAbsent(tail.segment().topic(), absent -> new ArrayList<>())
                      .add(new Finding.Tail(tail)));
    }
    Gather.<TopicId, Done>all(
        List.copyOf(tails.keySet()),
        (topic, listed) ->
            context
                .leadership()
                .propose(
                    new TopicCommand.Recover(
                        new RecoveryStep.Adopt(topic, requireNonNull(tails.get(topic)))),
                    listed),
        done.delegateFailure(all -> checkCopies(done)));
  }

  /**
   * All of a copy is an orphaned tail, if the vnode has never had its segment or its topic. So is
   * what a given-up disk has beyond a seal from before a recovery, which asks no such disk.
   */
  private Optional<PossibleTail> tailOf(Described copy) {
    Segment segment = copy.segment();
    SegmentId id = segment.id();
    Topic topic = topics.find(id.topic());
    if (topics.tails().isHeldBy(holder, id)) {
      return Optional.empty();
    }
    boolean hasTask = topics.replicaTasks().hasPendingTask(holder, id);
    boolean isBeingFreed = hasTask && !topics.replicaTasks().isCompleting(holder, id);
    SealedSegment sealed = topics.sealed(id);
    if (sealed != null
        && !isBeingFreed
        && copy.end() > sealed.end()
        && id.number() < topics.counterFloor()
        && context.view().get().isGivenUp(holder)) {
      return Optional.of(new PossibleTail(id, holder, sealed.end(), List.of()));
    }
    if (hasTask) {
      return Optional.empty();
    }
    if (topic == null) {
      // A recovery cannot tell a deleted topic from one that only lost brokers knew.
      long version = id.number() < topics.counterFloor() ? Long.MAX_VALUE : copy.layoutVersion();
      return topics.deleted().mayInclude(id.topic(), version)
          ? Optional.empty()
          : Optional.of(PossibleTail.ofTakenBackTopic(copy.topic(), segment, holder));
    }
    return isUnknown(topic, segment)
        ? Optional.of(new PossibleTail(id, holder, segment.start(), List.of()))
        : Optional.empty();
  }

  /** Not once retention has passed it. */
  private boolean isUnknown(Topic topic, Segment segment) {
    return mayBeUnknown(topic, segment.id())
        && topics.sealed(segment.id()) == null
        && KeySet.of(segment.keys()).select(topic.floor()).lowest() <= segment.start();
  }

  private void checkCopies(Callback<Needed> done) {
    copies.forEach(this::checkMetadata);
    copies.forEach(this::noteHistory);
    empty.forEach(this::noteHistory);
    unheardOf.forEach(copy -> neverOpened.remove(copy.segment().id()));
    Map<DiskId, List<SealedSegment>> questions = new LinkedHashMap<>();
    for (SealedSegment segment : unlisted) {
      segment.replicas().stream()
          .filter(context::isUsable)
          .forEach(
              replica ->
                  questions.computeIfAbsent(replica, absent -> new ArrayList<>()).add(segment));
    }
    Gather.<DiskId, Done>each(
        List.copyOf(questions.keySet()),
        (replica, answered) -> confirm(replica, requireNonNull(questions.get(replica)), answered),
        answers -> keepUnconfirmed(done));
  }

  private void checkMetadata(SegmentId id) {
    Topic topic = topics.find(id.topic());
    if (topics.tails().isHeldBy(holder, id)) {
      needed.add(id);
    }
    if (topic == null) {
      return;
    }
    if (!topic.hasEverOpened(id)) {
      neverOpened.add(id);
    }
    SealedSegment sealed = topics.sealed(id);
    if (sealed != null && !sealed.replicas().contains(holder)) {
      unlisted.add(sealed);
    }
    if ((sealed == null ? mayBeUnknown(topic, id) : sealed.replicas().contains(holder))
        || topic.rangeOf(id).isPresent()
        || topics.replicaTasks().isCompleting(holder, id)) {
      needed.add(id);
    }
  }

  /** What the holder needs to correct a descriptor that is of another history. */
  private void noteHistory(SegmentId id) {
    Topic topic = topics.find(id.topic());
    PossibleTail tail = topics.tails().find(holder, id);
    if (topic != null) {
      owned.put(
          topic.id(), new CurrentSettings(topic.settings(), topic.settingsVersion(), topic.term()));
    }
    SealedSegment sealed = topics.sealed(id);
    if (topic == null
        ? tail != null
        : !topic.hasEverOpened(id) || (tail != null && wasLeftOutByRecovery(topic, id))) {
      marks.put(id, new TailMark(0, true));
    } else if (tail != null) {
      marks.put(id, new TailMark(sealed == null ? tail.from() : sealed.end(), false));
    } else if (sealed != null && id.number() < topics.counterFloor()) {
      // A recovery that did not hear from the holder may have included what it has marked.
      marks.put(id, new TailMark(sealed.end(), false));
    }
  }

  /**
   * A rollback may have taken back the entry that opened a segment, and a recovery has not heard of
   * one whose copies were all on lost brokers.
   */
  private boolean mayBeUnknown(Topic topic, SegmentId id) {
    return !topic.hasEverOpened(id) || id.number() < topics.counterFloor();
  }

  private boolean wasLeftOutByRecovery(Topic topic, SegmentId id) {
    return id.number() < topics.counterFloor()
        && topics.sealed(id) == null
        && topic.gaps().of(id) == null;
  }

  private void confirm(DiskId replica, List<SealedSegment> segments, Callback<Done> done) {
    CopyConfirmation.confirm(
        context,
        replica,
        segments,
        id -> confirmedBy.computeIfAbsent(id, absent -> new LinkedHashSet<>()).add(replica),
        done);
  }

  private void keepUnconfirmed(Callback<Needed> done) {
    List<TopicCommand.AddReplicas.Addition> additions =
        unlisted.stream()
            .filter(segment -> !isConfirmed(segment.id()))
            .map(segment -> new TopicCommand.AddReplicas.Addition(segment.id(), holder))
            .toList();
    additions.forEach(addition -> needed.add(addition.segment()));
    Needed answer = new Needed(List.copyOf(needed), owned, List.copyOf(neverOpened), marks);
    if (additions.isEmpty()) {
      done.ok(answer);
    } else {
      context
          .leadership()
          .propose(
              new TopicCommand.AddReplicas(additions),
              done.delegateFailure(added -> done.ok(answer)));
    }
  }

  private boolean isConfirmed(SegmentId id) {
    return context.map().zoneRule().countSpread(confirmedBy.getOrDefault(id, Set.of()).stream())
        == ZoneRule.REPLICAS;
  }
}
