package dev.keel.broker.vnode;

import dev.keel.broker.group.state.GroupSnapshotItem;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.raft.api.StateMachine;
import dev.keel.broker.topic.state.TopicSnapshotItem;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.RecoveryFence;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.raft.core.Admission;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one vnode. Followers keep it too, so a new leader has nothing to load.
 */
public final class VnodeState implements StateMachine<VnodeCommand, Done> {
  private static final int CHUNK_BYTES = 512 << 10;

  /** More than a counter rises between two skips, which must all fit between two recoveries. */
  private static final long COUNTER_SKIP = RecoveryFence.COUNTER_SPAN / 128;

  /** One item of a snapshot. */
  sealed interface Item {
    @Tag(1)
    record OfTopics(TopicSnapshotItem item) implements Item {}

    @Tag(2)
    record OfGroups(GroupSnapshotItem item) implements Item {}

    /** The handover is without its snapshot, whose chunks come before the pages. */
    @Tag(10)
    record OfArc(
        long lastHash,
        int version,
        @Nullable SplitHandover handover,
        int handoverChunks,
        @Nullable Vnode unused,
        Term lastTerm,
        long termOfLastSkip)
        implements Item {}

    /** Stands for the next of the pages of sealed segments, which are chunks of their own. */
    @Tag(9)
    record NextPage() implements Item {}

    @Tag(43)
    record Recovering() implements Item {}
  }

  record Snapshot(List<Item> items) {}

  /** The first chunk. So many chunks of items follow it, and then the pages. */
  record Layout(int itemChunks) {}

  private static final Codec<Snapshot> CODEC = Codec.of(Snapshot.class);

  private static final Result<Done> APPLIED = Result.ok(Done.DONE);
  private static final Result<Done> OLD_ARC = Result.failed(Failure.notLeader(null));

  private final Runnable onNewArc;
  private final MetadataSettings settings;
  private TopicStateMachine topics;
  private GroupStateMachine groups = new GroupStateMachine();

  /** Where the latest split has ended the arc. Before any split, every ring agrees on the arc. */
  private long lastHash = Long.MAX_VALUE;

  /** The term of the latest command, but for those of a recovery that is under way. */
  private Term lastTerm = Term.NONE;

  /** The term in which the counters were last skipped, by a recovery or after a jump. */
  private Term termOfLastSkip = Term.NONE;

  private int arcVersion;
  private boolean recovering;
  private @Nullable SplitHandover handover;

  /** {@code onNewArc} runs inside Raft, whenever the arc or the {@link #handover} is set. */
  public VnodeState(MetadataSettings settings, Runnable onNewArc) {
    this.settings = settings;
    this.topics = new TopicStateMachine(settings);
    this.onNewArc = onNewArc;
  }

  long lastHash() {
    return lastHash;
  }

  Term lastTerm() {
    return lastTerm;
  }

  boolean mustSkipCountersIn(Term term) {
    return term.hasJumpedSince(termOfLastSkip);
  }

  boolean isRecovering() {
    return recovering;
  }

  int arcVersion() {
    return arcVersion;
  }

  @Nullable SplitHandover handover() {
    return handover;
  }

  public TopicStateMachine topics() {
    return topics;
  }

  GroupStateMachine groups() {
    return groups;
  }

  @Override
  public Result<Done> apply(VnodeCommand command, Term term) {

    if (!recovering && !(command instanceof VnodeCommand.BeginRecovery)) {
      lastTerm = term;
    }
    topics.enter(term);
    return switch (command) {
      case VnodeCommand.ForTopics(var change, int version) ->
          version == arcVersion ? topics.apply(change) : OLD_ARC;
      case VnodeCommand.ForGroups(var change, int version) ->
          version == arcVersion ? groups.apply(change, term) : OLD_ARC;
      case VnodeCommand.Split(var map, var child, var admissions) ->
          split(map, map.ring().find(child).orElseThrow(), admissions, term);
      case VnodeCommand.SkipCounters skip -> skipCounters(term);
      case VnodeCommand.BeginRecovery(long floor, long end) -> beginRecovery(floor, end, term);
      case VnodeCommand.EndRecovery end -> {
        recovering = false;
        yield APPLIED;
      }
      case VnodeCommand.DropHandover(var child) -> {
        handover = handover != null && handover.child().equals(child) ? null : handover;
        yield APPLIED;
      }
    };
  }

  /**
   * The state machines are replaced and not narrowed, so work that began before the split never
   * finds a moved topic or group missing. The root orders a split only once the one before is
   * complete, so an earlier handover is no longer needed.
   */
  private Result<Done> split(ClusterMap map, Vnode child, List<Admission> admissions, Term term) {
    if (child.start() <= lastHash) {
      Predicate<String> moves = name -> Ring.hashOf(name) >= child.start();
      VnodeState upper = new VnodeState(settings, () -> {});
      upper.topics = topics.select(topic -> moves.test(topic.value()), false);
      upper.groups = groups.select(group -> moves.test(group.value()));
      upper.lastHash = lastHash;

      upper.lastTerm = lastTerm;
      upper.termOfLastSkip = termOfLastSkip;

      topics = topics.select(topic -> !moves.test(topic.value()), true);
      groups = groups.select(group -> !moves.test(group.value()));
      setArc(
          child.start() - 1,
          arcVersion + 1,
          new SplitHandover(child.id(), map, term, upper.snapshot(), null, admissions));
    }
    return APPLIED;
  }

  private Result<Done> skipCounters(Term term) {
    long floor = topics.skipCountersBy(COUNTER_SKIP);
    groups = groups.skipTo(new Generation(floor));
    termOfLastSkip = term;
    return APPLIED;
  }

  private Result<Done> beginRecovery(long floor, long end, Term term) {
    termOfLastSkip = term;
    topics = topics.select(topic -> Ring.hashOf(topic.value()) <= end, true);
    topics.skipCountersTo(floor);
    groups = groups.restart(group -> Ring.hashOf(group.value()) <= end, new Generation(floor));
    setArc(end, arcVersion + 1, null);

    recovering = true;
    return APPLIED;
  }

  private void setArc(long end, int version, @Nullable SplitHandover pending) {
    lastHash = end;
    arcVersion = version;
    handover = pending;
    onNewArc.run();
  }

  /** Chunks are cut at a fixed size, so that no one topic or group can outgrow a chunk. */
  @Override
  public List<Bytes> snapshot() {
    List<Item> items = new ArrayList<>();
    List<Bytes> pages = new ArrayList<>(handover == null ? List.of() : handover.snapshot());
    items.add(
        new Item.OfArc(
            lastHash,
            arcVersion,
            handover == null ? null : handover.withSnapshot(List.of()),
            pages.size(),
            null,
            lastTerm,
            termOfLastSkip.value()));
    if (recovering) {
      items.add(new Item.Recovering());
    }
    topics.save(
        item -> {
          if (item instanceof TopicSnapshotItem.SealedPage(Bytes page)) {
            items.add(new Item.NextPage());
            pages.add(page);
          } else {
            items.add(new Item.OfTopics(item));
          }
        });
    groups.save(item -> items.add(new Item.OfGroups(item)));
    Bytes whole = CODEC.encode(new Snapshot(items));
    List<Bytes> chunks = new ArrayList<>();
    for (int from = 0; from < whole.length(); from += CHUNK_BYTES) {
      chunks.add(whole.slice(from, Math.min(CHUNK_BYTES, whole.length() - from)));
    }
    chunks.addFirst(Codec.of(Layout.class).encode(new Layout(chunks.size())));
    chunks.addAll(pages);
    return chunks;
  }

  @Override
  public void restore(List<Bytes> snapshot) {
    int firstPage = 1 + Codec.of(Layout.class).decode(snapshot.getFirst()).itemChunks();
    List<Bytes> itemChunks = snapshot.subList(1, firstPage);
    Iterator<Bytes> pages = snapshot.listIterator(firstPage);
    ByteBuffer whole = ByteBuffer.allocate(itemChunks.stream().mapToInt(Bytes::length).sum());
    itemChunks.forEach(chunk -> whole.put(chunk.buffer()));

    topics = new TopicStateMachine(settings);
    groups = new GroupStateMachine();
    recovering = false;
    for (Item saved : CODEC.decode(Bytes.wrap(whole.array())).items()) {
      switch (saved) {
        case Item.OfTopics(var item) -> topics.restore(item);
        case Item.NextPage next -> topics.restore(new TopicSnapshotItem.SealedPage(pages.next()));
        case Item.Recovering mark -> recovering = true;
        case Item.OfGroups(var item) -> groups.restore(item);
        case Item.OfArc(
                long end,
                int version,
                SplitHandover pending,
                int chunks,
                Vnode unused,
                Term term,
                long skippedIn) -> {
          lastTerm = term;
          termOfLastSkip = new Term(skippedIn);

          setArc(
              end,
              version,
              pending == null
                  ? null
                  : pending.withSnapshot(Stream.generate(pages::next).limit(chunks).toList()));
        }
      }
    }
  }
}
