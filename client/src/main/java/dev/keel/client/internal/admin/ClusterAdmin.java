package dev.keel.client.internal.admin;

import static java.util.Objects.requireNonNull;

import dev.keel.client.ReadRecord;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.RootRecoveryPlan;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.OfflineRange;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.Revival;
import dev.keel.protocol.topic.TopicActivity;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.GroupRequest.DeleteGroup;
import dev.keel.protocol.wire.GroupRequest.DescribeGroup;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.TopicRequest.AlterTopic;
import dev.keel.protocol.wire.TopicRequest.CountDeletions;
import dev.keel.protocol.wire.TopicRequest.CreateTopic;
import dev.keel.protocol.wire.TopicRequest.DeleteTopic;
import dev.keel.protocol.wire.TopicRequest.DescribeTopic;
import dev.keel.protocol.wire.TopicRequest.Merge;
import dev.keel.protocol.wire.TopicRequest.Revive;
import dev.keel.protocol.wire.TopicRequest.Split;
import dev.keel.protocol.wire.VnodeRequest.ListGroups;
import dev.keel.protocol.wire.VnodeRequest.ListTopics;
import dev.keel.protocol.wire.VnodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends every administrative request: for the cluster, its topics, its groups and orphaned tails.
 */
public final class ClusterAdmin {

  private static final int MAX_ATTEMPTS = 32;

  private final ClientSession session;
  private final SharedListing topicNames;
  private final SharedListing groupNames;

  public ClusterAdmin(ClientSession session) {
    this.session = session;
    this.topicNames = new SharedListing(session, ListTopics::new);
    this.groupNames = new SharedListing(session, ListGroups::new);
  }

  /** Initializes a cluster of the brokers that the client's seeds have found. */
  public CompletableFuture<ClusterView> initCluster(
      int expectedBrokers, int vnodes, int maxRecordBytes) {
    return session.submit(
        done ->
            init(
                session.seeds(),
                new ClusterRequest.Init(expectedBrokers, vnodes, maxRecordBytes),
                done));
  }

  /** The client's cached cluster view. It asks a broker only the first time. */
  public CompletableFuture<ClusterView> view() {
    return session.submit(session::view);
  }

  public CompletableFuture<ClusterView> freshView() {
    return session.submit(session::freshView);
  }

  /**
   * A view in which to look up the names of a topic's brokers. If the cached view lacks one of the
   * topic's disks, a fresh view is requested; if that request fails, the cached view is returned.
   */
  public CompletableFuture<ClusterView> viewFor(TopicDescription topic) {
    return viewFor(topic.ranges());
  }

  /** The same, for the brokers of these segments. */
  public CompletableFuture<ClusterView> viewFor(List<Segment> segments) {
    List<DiskId> disks =
        segments.stream().flatMap(segment -> segment.placement().replicas().stream()).toList();
    return session.submit(
        done ->
            session.view(
                done.delegateFailure(
                    cached -> {
                      if (cached.namesOf(disks).size() == disks.size()) {
                        done.ok(cached);
                      } else {
                        session.freshView(Callback.of(done::ok, failure -> done.ok(cached)));
                      }
                    })));
  }

  /**
   * Raises the feature level to the highest that any serving broker speaks, and gives the level. It
   * is refused unless they all do.
   */
  public CompletableFuture<Integer> upgradeCluster() {
    return session.submit(
        done ->
            session.freshView(
                done.delegateFailure(
                    view -> {
                      int level =
                          view.map().serving().stream()
                              .mapToInt(broker -> broker.featureLevels().highest())
                              .max()
                              .orElseThrow();
                      session
                          .router()
                          .call(
                              VnodeId.ROOT,
                              new ClusterRequest.RaiseFeatureLevel(level),
                              ClientSession.REQUEST_TIMEOUT,
                              result -> done.complete(result.map(ClusterMap::featureLevel)));
                    })));
  }

  public CompletableFuture<ClusterStatus> clusterStatus() {
    return session.submit(
        done ->
            session.freshView(
                done.delegateFailure(view -> new ClusterStatusQuery(session, view, done).begin())));
  }

  /** Halves the vnode with the most topics and groups, and gives the new number of vnodes. */
  public CompletableFuture<Integer> splitFullestVnode() {
    return clusterStatus()
        .thenCompose(
            status -> {
              VnodeStatus fullest =
                  status.vnodes().stream()
                      .max(Comparator.comparingInt(vnode -> vnode.topics() + vnode.groups()))
                      .orElseThrow(
                          () ->
                              KeelException.refused(
                                  ErrorCode.UNAVAILABLE,
                                  "No vnode has a leader: check that a majority of the brokers is up."));
              return splitVnode(status.view().map().ring(), fullest.leader().vnode());
            });
  }

  /** Halves the arc that a vnode has in this ring, unless that has been done since. */
  public CompletableFuture<Integer> splitVnode(Ring ring, VnodeId vnode) {
    Vnode parent = ring.find(vnode).orElseThrow();
    return session.submit(
        done ->
            session.freshView(
                done.delegateFailure(
                    view ->
                        new VnodeSplitSeries(session, ring, List.of(parent), left -> {}, done)
                            .begin())));
  }

  /** Doubles the vnodes, and gives their new number. After a failure, some may have been split. */
  public CompletableFuture<Integer> splitAllVnodes() {
    return splitAllVnodes(left -> {});
  }

  /** {@code onRemaining} is told, on the client's loop, how many vnodes are still to be split. */
  public CompletableFuture<Integer> splitAllVnodes(IntConsumer onRemaining) {
    return session.submit(
        done ->
            session.freshView(
                done.delegateFailure(
                    view -> {
                      Ring ring = view.map().ring();
                      new VnodeSplitSeries(session, ring, ring.vnodes(), onRemaining, done).begin();
                    })));
  }

  /**
   * Rebuilds a root that has lost its majority for good, or without {@code acceptLoss}, only says
   * how it would. It fails with {@code CONFLICT} if the root has a leader.
   */
  public CompletableFuture<RootRecoveryPlan> recoverRoot(boolean acceptLoss) {
    return session.submit(done -> new RootRecoveryCall(session, acceptLoss, done).attempt());
  }

  public DiskGiveUps giveUps() {
    return new DiskGiveUps(session);
  }

  public VnodeRecoveries vnodeRecoveries() {
    return new VnodeRecoveries(session);
  }

  public BrokerDrains drains() {
    return new BrokerDrains(session);
  }

  public TopicSizes sizes() {
    return new TopicSizes(session);
  }

  public ClusterSearch search() {
    return new ClusterSearch(session);
  }

  /** Succeeds too if the topic exists with these very settings. */
  public CompletableFuture<TopicDescription> createTopic(String topic, TopicSettings settings) {
    return createTopic(topic, settings, null);
  }

  /** The same for a gateway's caller, whose token has that owner. */
  public CompletableFuture<TopicDescription> createTopic(
      String topic, TopicSettings settings, @Nullable String owner) {
    requireNonNull(topic);
    requireNonNull(settings);
    return conditionally(
        () ->
            session.<CountDeletions.Count>submit(
                done -> session.call(new CountDeletions(new TopicName(topic)), done)),
        count -> new CreateTopic(new TopicName(topic), settings, count.deletions(), owner));
  }

  public CompletableFuture<TopicDescription> describeTopic(String topic) {
    requireNonNull(topic);
    return session.submit(done -> session.call(new DescribeTopic(new TopicName(topic)), done));
  }

  /**
   * Applies {@code change} to the settings; and again to the new ones, if another change gets in
   * first.
   */
  public CompletableFuture<TopicDescription> alterTopic(
      String topic, UnaryOperator<TopicSettings> change) {
    requireNonNull(change);
    return describeTopic(topic).thenCompose(found -> alter(found, change, MAX_ATTEMPTS));
  }

  /** Counts the topic's recent records, by segment and time. */
  public CompletableFuture<TopicActivity> measureActivity(String topic, long windowMillis) {
    return call(new TopicRequest.MeasureActivity(new TopicName(topic), windowMillis));
  }

  public CompletableFuture<Done> deleteTopic(String topic) {
    return describeTopic(topic)
        .thenCompose(found -> call(new DeleteTopic(found.name(), found.id())));
  }

  /** Halves the range that holds a key. */
  public CompletableFuture<TopicDescription> split(String topic, Bytes key) {
    requireNonNull(key);
    return conditionally(
        () -> describeTopic(topic),
        found -> new Split(found.name(), found.id(), found.layoutVersion(), found.rangeOf(key)));
  }

  /** Merges the range that holds a key with the other half of its parent range. */
  public CompletableFuture<TopicDescription> merge(String topic, Bytes key) {
    requireNonNull(key);
    return conditionally(
        () -> describeTopic(topic),
        found -> {
          if (found.ranges().size() == 1) {
            throw KeelException.refused(
                ErrorCode.CONFLICT, "The topic has only one range, so there is nothing to merge.");
          }
          return new Merge(
              found.name(), found.id(), found.layoutVersion(), found.rangeOf(key).parent());
        });
  }

  /**
   * Carries on each {@linkplain TopicDescription#offline offline range} from its surviving copy.
   * Acknowledged records that only the lost replicas had are lost. It fails with {@code CONFLICT}
   * if no range is offline.
   */
  public CompletableFuture<Revival> reviveTopic(String topic) {
    return describeTopic(topic).thenCompose(found -> revive(found, found.offline()));
  }

  /** A description lists only so many lost segments, so this goes on while it finds new ones. */
  private CompletableFuture<Revival> revive(TopicDescription topic, List<OfflineRange> ranges) {
    CompletableFuture<Revival> first = call(new Revive(topic.name(), topic.id(), ranges));
    return ranges.size() < OfflineRange.MAX_SEALED_LISTED
        ? first
        : first.thenCompose(
            done ->
                describeTopic(topic.name().value())
                    .thenCompose(
                        next ->
                            next.offline().isEmpty() || next.offline().equals(ranges)
                                ? CompletableFuture.completedFuture(done)
                                : revive(topic, next.offline()).thenApply(done::plus)));
  }

  /**
   * Reads the next records of an orphaned tail, or none if the record at {@code from} is damaged.
   *
   * @param from {@link OrphanedTail#from}, plus the number of its records that have been passed
   */
  public CompletableFuture<List<ReadRecord>> readOrphans(OrphanedTail tail, long from) {
    return traceOrphans(tail, from)
        .thenApply(all -> all.stream().map(TracedRecord::record).toList());
  }

  /** The same, with each record's origin. */
  public CompletableFuture<List<TracedRecord>> traceOrphans(OrphanedTail tail, long from) {
    requireNonNull(tail);
    return session.submit(
        done ->
            session.call(
                new TopicRequest.ReadOrphans(tail, from),
                done.delegateFailure(read -> done.ok(unpack(tail, read.batches(), from)))));
  }

  /** The positions of a tail's records that were resent. No named producer can resend any later. */
  public CompletableFuture<Set<Long>> findResent(OrphanedTail tail, boolean acceptDuplicates) {
    return findResent(List.of(tail), acceptDuplicates)
        .thenApply(all -> requireNonNull(all.get(tail)));
  }

  /** The same for tails of one topic that are republished together. No two may begin alike. */
  public CompletableFuture<Map<OrphanedTail, Set<Long>>> findResent(
      List<OrphanedTail> tails, boolean acceptDuplicates) {
    return session.submit(
        done -> new RepublishPlanner(session, tails, acceptDuplicates, done).start());
  }

  /** Gives up an orphaned tail for good. */
  public CompletableFuture<Done> discardOrphans(OrphanedTail tail) {
    requireNonNull(tail);
    return session.submit(done -> session.call(new TopicRequest.DiscardOrphans(tail), done));
  }

  public CompletableFuture<List<OrphanedTail>> listOrphans(String topic) {
    var request = new TopicRequest.ListOrphans(new TopicName(topic));
    return session.submit(
        done -> session.call(request, done.delegateFailure(found -> done.ok(found.tails()))));
  }

  public CompletableFuture<List<String>> listTopics() {
    return session.submit(topicNames::list);
  }

  public CompletableFuture<List<String>> listGroups() {
    return session.submit(groupNames::list);
  }

  public CompletableFuture<GroupStatus> describeGroup(String group) {
    return describeGroup(group, topic -> true);
  }

  /** Describes the group as if it read only the topics that are {@code shown}. */
  public CompletableFuture<GroupStatus> describeGroup(String group, Predicate<TopicName> shown) {
    requireNonNull(group);
    return session.submit(
        done ->
            session.call(
                new DescribeGroup(new GroupName(group)),
                done.delegateFailure(
                    description ->
                        new GroupStatusQuery(session, description.showing(shown)).run(done))));
  }

  /** Deletes a group, which must have no members, and with it its committed cursor. */
  public CompletableFuture<Done> deleteGroup(String group) {
    requireNonNull(group);
    return session.submit(
        done ->
            session.call(
                new DescribeGroup(new GroupName(group)),
                done.delegateFailure(
                    found ->
                        session.call(
                            new DeleteGroup(found.name(), found.token().generation()), done))));
  }

  /** Lets a group's members pass all that is missing in its topics now, and gives those topics. */
  public CompletableFuture<List<TopicName>> skipForGroup(String group) {
    return session.submit(done -> GroupSkip.run(session, new GroupName(group), done));
  }

  private void init(List<Address> seeds, ClusterRequest.Init request, Callback<ClusterView> done) {
    session
        .connections()
        .call(
            seeds.getFirst(),
            request,
            Callback.of(
                done::ok,
                failure -> {
                  if (failure.isTransient() && failure.isRefusal() && seeds.size() > 1) {
                    init(seeds.subList(1, seeds.size()), request, done);
                  } else {
                    done.fail(failure);
                  }
                }));
  }

  private CompletableFuture<TopicDescription> alter(
      TopicDescription found, UnaryOperator<TopicSettings> change, int attemptsLeft) {
    var request =
        new AlterTopic(
            found.name(),
            found.id(),
            found.settingsVersion(),
            requireNonNull(change.apply(found.settings())));
    CompletableFuture<TopicDescription> attempt = call(request);
    return attempt.exceptionallyCompose(
        thrown -> {
          if (!(thrown instanceof KeelException conflict
              && conflict.code() == ErrorCode.CONFLICT
              && attemptsLeft > 1)) {
            return attempt;
          }
          CompletableFuture<TopicDescription> latest = describeTopic(found.name().value());
          if (Failure.of(conflict).isRefusal()) {
            return latest.thenCompose(now -> alter(now, change, attemptsLeft - 1));
          }
          // The conflicting change may have been this same one, which must not be applied twice.
          return latest
              .handle((now, failed) -> now != null && now.settings().equals(request.settings()))
              .thenCompose(applied -> applied ? latest : attempt);
        });
  }

  /**
   * Reads a version first, and makes the request conditional on it, so that a resend cannot undo a
   * later change. A request that was refused for an old version is made again for the new one. One
   * that may have taken effect is not.
   */
  private <S, R> CompletableFuture<R> conditionally(
      Supplier<CompletableFuture<S>> read, Function<S, TopicRequest<R>> requestFor) {
    Supplier<CompletableFuture<TopicRequest<R>>> prepare = () -> read.get().thenApply(requestFor);
    return prepare.get().thenCompose(request -> attempt(request, prepare, MAX_ATTEMPTS));
  }

  private <R> CompletableFuture<R> attempt(
      TopicRequest<R> request,
      Supplier<CompletableFuture<TopicRequest<R>>> prepare,
      int attemptsLeft) {
    CompletableFuture<R> attempt = call(request);
    return attempt.exceptionallyCompose(
        thrown ->
            thrown instanceof KeelException conflict
                    && conflict.code() == ErrorCode.CONFLICT
                    && Failure.of(conflict).isRefusal()
                    && attemptsLeft > 1
                ? prepare
                    .get()
                    .thenCompose(
                        next ->
                            next.equals(request)
                                ? attempt
                                : attempt(next, prepare, attemptsLeft - 1))
                : attempt);
  }

  private <R> CompletableFuture<R> call(TopicRequest<R> request) {
    return session.submit(done -> session.call(request, done));
  }

  /** After a read that failed, the next may begin inside a batch. */
  private static List<TracedRecord> unpack(OrphanedTail tail, List<Batch> batches, long from) {
    return batches.stream()
        .flatMap(
            batch ->
                TracedRecord.allIn(batch, tail).stream().skip(Math.max(0, from - batch.position())))
        .toList();
  }
}
