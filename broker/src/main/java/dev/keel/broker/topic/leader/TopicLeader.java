package dev.keel.broker.topic.leader;

import dev.keel.broker.access.EndSigner;
import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.locate.ActivityQuery;
import dev.keel.broker.topic.locate.FanOutLimiter;
import dev.keel.broker.topic.locate.LagMeter;
import dev.keel.broker.topic.locate.PositionResolver;
import dev.keel.broker.topic.locate.SegmentLocator;
import dev.keel.broker.topic.locate.SegmentOpener;
import dev.keel.broker.topic.locate.SizeQuery;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.placement.SegmentPlacer;
import dev.keel.broker.topic.repair.DamagedCopyRepair;
import dev.keel.broker.topic.repair.FollowerAdmission;
import dev.keel.broker.topic.repair.FollowerReplacement;
import dev.keel.broker.topic.repair.IdleSegmentBalancer;
import dev.keel.broker.topic.repair.LostSegments;
import dev.keel.broker.topic.repair.NeededCopies;
import dev.keel.broker.topic.repair.OrphanAudit;
import dev.keel.broker.topic.repair.RemovedDiskCleanup;
import dev.keel.broker.topic.repair.ReplicaCensus;
import dev.keel.broker.topic.repair.ReplicaTaskRunner;
import dev.keel.broker.topic.repair.ReplicationStatus;
import dev.keel.broker.topic.repair.SealedCopyAdmission;
import dev.keel.broker.topic.repair.SegmentRereplicator;
import dev.keel.broker.topic.repair.SupersededTenureNotifier;
import dev.keel.broker.topic.repair.SurplusCopyRemover;
import dev.keel.broker.topic.repair.WriterBalancer;
import dev.keel.broker.topic.repair.WriterFailover;
import dev.keel.broker.topic.retention.LeaderUptime;
import dev.keel.broker.topic.retention.ProducerExpiry;
import dev.keel.broker.topic.retention.RetentionEnforcer;
import dev.keel.broker.topic.seal.OfflineRangeRevival;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.seal.TopicDeletion;
import dev.keel.broker.topic.shape.AutoSplitMerge;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.SealPlan;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.TopicHit;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.SegmentLoad;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.TopicRequest.AlterTopic;
import dev.keel.protocol.wire.TopicRequest.CheckAcknowledged;
import dev.keel.protocol.wire.TopicRequest.CountDeletions;
import dev.keel.protocol.wire.TopicRequest.CreateTopic;
import dev.keel.protocol.wire.TopicRequest.DeleteTopic;
import dev.keel.protocol.wire.TopicRequest.DescribeTopic;
import dev.keel.protocol.wire.TopicRequest.DiscardOrphans;
import dev.keel.protocol.wire.TopicRequest.GetLayout;
import dev.keel.protocol.wire.TopicRequest.Locate;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import dev.keel.protocol.wire.TopicRequest.Merge;
import dev.keel.protocol.wire.TopicRequest.ReadOrphans;
import dev.keel.protocol.wire.TopicRequest.ReplaceFollower;
import dev.keel.protocol.wire.TopicRequest.Resolve;
import dev.keel.protocol.wire.TopicRequest.Revive;
import dev.keel.protocol.wire.TopicRequest.Roll;
import dev.keel.protocol.wire.TopicRequest.Split;
import dev.keel.protocol.wire.VnodeRequest.AdmitFollowers;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies;
import dev.keel.protocol.wire.VnodeRequest.ReportDamage;
import dev.keel.protocol.wire.VnodeRequest.RevokePermits;
import dev.keel.protocol.wire.VnodeRequest.SearchTopics;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Handles the topic requests of a vnode's leader and runs its periodic jobs, for one term. */
public final class TopicLeader {
  private static final Duration ROUND = Duration.ofSeconds(1);
  private static final Failure LAYOUT_CHANGED =
      Failure.refused(
          ErrorCode.CONFLICT,
          "The range has been split or merged meanwhile: look at the topic, and try again.");

  private final TopicContext context;
  private final SegmentPlacer placer;
  private final ReplicaTaskRunner taskRunner;
  private final SegmentSealer sealer;
  private final SegmentOpener opener;
  private final WriterFailover writerFailover;
  private final SegmentLocator locator;
  private final PositionResolver positionResolver;
  private final LagMeter lagMeter;
  private final FanOutLimiter fanOut;
  private final AutoSplitMerge autoSplitMerge;
  private final LeaderUptime uptime;
  private final RetentionEnforcer retention;
  private final ProducerExpiry producerExpiry;
  private final NameClaims names;
  private final ListenerElections elections;
  private final PermitRevoker revoker;
  private final LostSegments lostSegments;
  private final OfflineRangeRevival revival;
  private final TopicDeletion deletion;
  private final WriterBalancer writerBalancer;
  private final ReplicaCensus census;
  private final IdleSegmentBalancer idleBalancer;
  private final SegmentRereplicator rereplicator;
  private final RemovedDiskCleanup removedDiskCleanup;
  private final SurplusCopyRemover surplusCopies;
  private final DamagedCopyRepair damageRepair;
  private final FollowerReplacement followerReplacement;
  private final FollowerAdmission followerAdmission;
  private final SupersededTenureNotifier supersededTenures;
  private final SealedCopyAdmission sealedCopyAdmission;
  private final OrphanAudit orphans;
  private final Timer rounds;
  private long roundsRun;

  public TopicLeader(TopicContext context, EndSigner signer) {
    Set<SegmentId> open = new HashSet<>();
    this.context = context;
    this.fanOut = new FanOutLimiter(context);
    this.placer = new SegmentPlacer(context);
    this.taskRunner = new ReplicaTaskRunner(context, this::onReplicaTaskDone);
    this.census = new ReplicaCensus(context.loop(), context.topics());
    this.rereplicator = new SegmentRereplicator(context, taskRunner, census);
    this.sealer =
        new SegmentSealer(
            context,
            placer,
            segment -> {
              open.remove(segment);
              taskRunner.wake();
              rereplicator.noteSealed(segment);
            });
    this.opener = new SegmentOpener(context, placer, sealer, open);
    this.writerFailover = new WriterFailover(context, sealer, opener, taskRunner);
    this.locator = new SegmentLocator(context, opener);
    this.positionResolver = new PositionResolver(context, opener, locator, signer);
    this.lagMeter = new LagMeter(context, positionResolver);
    this.autoSplitMerge = new AutoSplitMerge(context, sealer);
    this.uptime = new LeaderUptime(context);
    this.retention = new RetentionEnforcer(context, opener, sealer, uptime);
    this.producerExpiry = new ProducerExpiry(context, uptime);
    this.names = new NameClaims(context, opener);
    this.elections = new ListenerElections(context);
    this.revoker = new PermitRevoker(context, sealer);
    this.lostSegments = new LostSegments(context, census);
    this.revival = new OfflineRangeRevival(context, sealer, lostSegments::cut);
    this.deletion = new TopicDeletion(context, sealer, revival);
    this.followerReplacement = new FollowerReplacement(context, placer, sealer);
    this.writerBalancer = new WriterBalancer(context, placer, sealer, followerReplacement);
    this.surplusCopies = new SurplusCopyRemover(context, census);
    this.removedDiskCleanup = new RemovedDiskCleanup(context, census);
    this.idleBalancer =
        new IdleSegmentBalancer(
            context, open::contains, move -> moveWriter(move, Callback.ignore()));
    this.damageRepair =
        new DamagedCopyRepair(
            context,
            sealer,
            segment -> {
              taskRunner.wake();
              rereplicator.noteSealed(segment);
            });
    this.followerAdmission = new FollowerAdmission(context, opener);
    this.supersededTenures = new SupersededTenureNotifier(context);
    this.sealedCopyAdmission = new SealedCopyAdmission(context, census, taskRunner);
    this.orphans = new OrphanAudit(context);
    this.rounds = context.loop().every(ROUND, this::runRound);
    sealer.resume();
  }

  public void resign() {
    rounds.cancel();
    census.resign();
    sealedCopyAdmission.resign();
    writerBalancer.resign();
    sealer.resign();
    taskRunner.resign();
  }

  /** Fails over the segments that the previous leader was writing, if that broker is down. */
  public void takeOverFrom(DiskId predecessor) {
    writerFailover.failOverIfDown(predecessor);
  }

  /** Serves a request only after a ReadIndex round has confirmed this leader's term. */
  public void handle(TopicRequest<?> request, Callback<?> done) {
    if (request instanceof Locate locate) {
      // A failover only proposes, so it needs no ReadIndex round.
      locator.suspectsOf(locate).forEach(writerFailover::onWriterSuspected);
    }
    fanOut.admit(
        request,
        done,
        ended ->
            context.leadership().readIndex(ended.delegateFailure(term -> serve(request, ended))));
  }

  public void findNeededCopies(FindNeededCopies request, Callback<FindNeededCopies.Needed> done) {
    context
        .leadership()
        .readIndex(done.delegateFailure(term -> new NeededCopies(context, request).find(done)));
  }

  public void reportDamage(ReportDamage report, Callback<ReportDamage.Accepted> done) {
    context
        .leadership()
        .readIndex(
            done.delegateFailure(
                term -> damageRepair.repair(report.replica(), report.ends(), done)));
  }

  public void revoke(RevokePermits request, Callback<RevokePermits.Revoked> done) {
    context
        .leadership()
        .readIndex(done.delegateFailure(term -> revoker.revoke(request.readers(), done)));
  }

  /** It needs no ReadIndex round, since it answers only after an entry of its own. */
  public void admitFollowers(AdmitFollowers request, Callback<AdmitFollowers.Refusals> done) {
    followerAdmission.admit(request.followers(), done);
  }

  /**
   * The silent disks that seals wait for, only because a replica that has answered may have lost
   * writes.
   */
  public Set<DiskId> awaitedDisks() {
    return sealer.awaitedDisks();
  }

  public void reportLoad(List<SegmentLoad> loads) {
    loads.forEach(autoSplitMerge::noteLoad);
  }

  public SearchTopics.Hits search(SearchQuery query) {
    List<Topic> matches =
        context.topics().all().stream()
            .filter(topic -> query.matches(topic.name().value()))
            .toList();
    return new SearchTopics.Hits(query.pageOf(matches.stream().map(this::hitOf)), matches.size());
  }

  public List<String> offlineTopics() {
    return context.topics().all().stream()
        .filter(this::isOffline)
        .map(topic -> topic.name().value())
        .toList();
  }

  /** The orphaned tails that may have been acknowledged. */
  public List<OrphanedTail> suspectOrphans() {
    return context.topics().orphanedTails();
  }

  /**
   * For each draining disk, how many segments would lack a copy without it, plus its possible
   * orphaned tails. Call it only in {@link #replicationStatus}'s callback, when the census is
   * current.
   */
  public Map<DiskId, Integer> segmentsToDrain() {
    Map<DiskId, Integer> needed = new LinkedHashMap<>();
    if (!context.map().departures().isEmpty()) {
      needed.putAll(
          ReplicationStatus.measure(context, census, ClusterFitness.afterDrains(context))
              .lostDisks());
      orphans
          .possibleTailsOfDrainingDisks()
          .forEach((disk, n) -> needed.merge(disk, n, Integer::sum));
      needed.keySet().retainAll(context.map().departures().keySet());
    }
    return needed;
  }

  public List<DiskId> givenUpHolders() {
    return orphans.givenUpHolders();
  }

  /** A new leader of a long history answers only once it has counted the segments. */
  public void replicationStatus(Callback<ReplicationStatus> done) {
    census.whenCurrent(
        done.delegateFailure(
            current ->
                done.ok(ReplicationStatus.measure(context, census, new ClusterFitness(context)))));
  }

  private void serve(TopicRequest<?> request, Callback<?> done) {
    switch (request) {
      case CountDeletions count ->
          count
              .replyTo(done)
              .ok(new CountDeletions.Count(context.topics().deleted().countFor(count.topic())));
      case CreateTopic create -> create(create, create.replyTo(done));
      case AlterTopic alter -> alter(alter, alter.replyTo(done));
      case TopicRequest.ResumeRetention resume -> retention.resume(resume, resume.replyTo(done));
      case DeleteTopic delete -> delete(delete, delete.replyTo(done));
      case DescribeTopic describe -> describe(describe.topic(), describe.replyTo(done));
      case Split split -> split(split, split.replyTo(done));
      case Merge merge -> merge(merge, merge.replyTo(done));
      case Revive revive ->
          withTopic(
              revive.topic(),
              revive.id(),
              done,
              topic -> revival.revive(topic, revive.ranges(), revive.replyTo(done)));
      case Roll roll -> roll(roll, SealReason.WRITER_ASKED, roll.replyTo(done));
      case TopicRequest.MoveWriter move -> moveWriter(move, move.replyTo(done));
      case ReplaceFollower replaceFollower ->
          followerReplacement.chooseReplacement(replaceFollower, replaceFollower.replyTo(done));
      case TopicRequest.ConfirmActive ask ->
          revival.confirmActive(ask.segment(), ask.replyTo(done));
      case TopicRequest.ListOrphans list -> list.replyTo(done).ok(orphans.list(list.topic()));
      case ReadOrphans read -> orphans.read(read, read.replyTo(done));
      case TopicRequest.FindResent find ->
          withTopic(
              find.topic(),
              done,
              topic -> positionResolver.findResent(topic, find, find.replyTo(done)));
      case TopicRequest.FenceResends fence ->
          new ResendFencing(context, sealer).fence(fence, fence.replyTo(done));
      case DiscardOrphans discard -> orphans.discard(discard.tail(), discard.replyTo(done));
      case Locate locate -> locator.locate(locate, locate.replyTo(done));
      case TopicRequest.IdentifyTopic identify ->
          withTopic(
              identify.topic(),
              done,
              topic ->
                  identify.replyTo(done).ok(new TopicRequest.IdentifyTopic.Identity(topic.id())));
      case TopicRequest.ClaimName claim ->
          withTopic(claim.topic(), done, topic -> names.claim(topic, claim, claim.replyTo(done)));
      case TopicRequest.NoteBatch note ->
          withTopic(note.topic(), done, topic -> names.note(topic, note, note.replyTo(done)));
      case TopicRequest.ElectListener elect ->
          withTopic(
              elect.topic(), done, topic -> elections.elect(topic, elect, elect.replyTo(done)));
      case TopicRequest.MarkStored mark -> names.markStored(mark, mark.replyTo(done));
      case Resolve resolve ->
          withTopic(
              resolve.topic(),
              done,
              topic -> positionResolver.resolve(topic, resolve.start(), resolve.replyTo(done)));
      case TopicRequest.SkipMissing skip ->
          withTopic(
              skip.topic(),
              done,
              topic -> positionResolver.skipMissing(topic, skip.from(), skip.replyTo(done)));
      case TopicRequest.SkipForGroup skip ->
          context
              .leadership()
              .propose(
                  new TopicCommand.SkipForGroup(skip.topic(), skip.group()), skip.replyTo(done));
      case MeasureLag lag ->
          withTopic(lag.topic(), done, topic -> lagMeter.measure(topic, lag, lag.replyTo(done)));
      case TopicRequest.MeasureSize size ->
          withTopic(
              size.topic(), done, topic -> new SizeQuery(context).run(topic, size.replyTo(done)));
      case TopicRequest.MeasureActivity measure ->
          withTopic(
              measure.topic(),
              done,
              topic ->
                  new ActivityQuery(context, opener, topic, measure.windowMillis())
                      .run(measure.replyTo(done)));
      case CheckAcknowledged check ->
          withTopic(
              check.topic(),
              check.id(),
              done,
              topic ->
                  positionResolver.checkAcknowledged(
                      topic, check.positions(), check.signedEnds(), check.replyTo(done)));
      case GetLayout getLayout ->
          withTopic(
              getLayout.topic(),
              done,
              topic -> {
                autoSplitMerge.noteGroup(topic, getLayout.members(), getLayout.lagging());
                getLayout.replyTo(done).ok(topic.layout());
              });
    }
  }

  private void create(CreateTopic request, Callback<TopicDescription> done) {
    TopicId id = new TopicId(context.loop().random().nextLong());
    List<Placement> placements = placer.place(request.settings().minRanges(), List.of(), List.of());
    context
        .leadership()
        .propose(
            new TopicCommand.Create(
                request.topic(),
                id,
                request.settings(),
                placements,
                request.deletions(),
                request.owner()),
            done.delegateFailure(made -> describe(request.topic(), done)));
  }

  private void alter(AlterTopic request, Callback<TopicDescription> done) {
    context
        .leadership()
        .propose(
            new TopicCommand.Alter(
                request.topic(), request.id(), request.settingsVersion(), request.settings()),
            done.delegateFailure(
                altered ->
                    withTopic(
                        request.topic(),
                        request.id(),
                        done,
                        topic ->
                            new SettingsSpread(context, opener, topic)
                                .run(() -> done.ok(describe(topic))))));
  }

  private void delete(DeleteTopic request, Callback<Done> done) {
    Callback.<Topic>of(topic -> deletion.delete(topic.id(), done), gone -> done.ok(Done.DONE))
        .complete(context.topics().find(request.topic(), request.id()));
  }

  private TopicDescription describe(Topic topic) {
    return topic.describe(context.map(), lostSegments.of(topic));
  }

  private boolean isOffline(Topic topic) {
    return topic.hasOfflineRange(context.map()) || lostSegments.anyOf(topic);
  }

  private void describe(TopicName name, Callback<TopicDescription> done) {
    done.complete(context.topics().find(name).map(this::describe));
  }

  private TopicHit hitOf(Topic topic) {
    return new TopicHit(
        topic.name(),
        topic.ranges().size(),
        autoSplitMerge.recordsPerSecond(topic),
        topic.sealedSegments().bytes(),
        topic.settings().retentionMillis(),
        topic.settings().retentionBytes(),
        isOffline(topic));
  }

  private void split(Split request, Callback<TopicDescription> done) {
    withTopic(
        request.topic(),
        request.id(),
        done,
        topic -> {
          ActiveRange range = topic.rangeAt(request.range().from());
          KeyRange present = range.keys();
          if (!present.contains(request.range())) {
            done.ok(describe(topic));
          } else if (range.layoutVersion() > request.layoutVersion()) {
            done.fail(LAYOUT_CHANGED);
          } else if (present.width() == 1) {
            done.refuse(
                ErrorCode.CONFLICT, "That range has a single key hash, so it cannot be split.");
          } else {
            sealer.replace(
                topic,
                SealPlan.split(present),
                SealReason.SPLIT,
                done.delegateFailure(changed -> split(request, done)));
          }
        });
  }

  private void merge(Merge request, Callback<TopicDescription> done) {
    withTopic(
        request.topic(),
        request.id(),
        done,
        topic -> {
          List<ActiveRange> pieces = topic.rangesOver(request.range().from(), request.range().to());
          if (pieces.size() == 1) {
            done.ok(describe(topic));
          } else if (pieces.stream()
              .anyMatch(piece -> piece.layoutVersion() > request.layoutVersion())) {
            done.fail(LAYOUT_CHANGED);
          } else if (pieces.size() > 2) {
            done.refuse(
                ErrorCode.CONFLICT,
                "That range's buddy is itself split: merge the buddy's parts first.");
          } else {
            sealer.replace(
                topic,
                SealPlan.merge(request.range()),
                SealReason.MERGE,
                done.delegateFailure(changed -> merge(request, done)));
          }
        });
  }

  private void moveWriter(TopicRequest.MoveWriter request, Callback<Done> done) {
    placer.preferAfter(request.segment(), request.to());
    roll(
        new Roll(request.topic(), request.segment()),
        SealReason.BALANCE,
        result -> {
          placer.endPreference(request.segment());
          done.complete(result);
        });
  }

  private void roll(Roll request, SealReason reason, Callback<Done> done) {
    withTopic(
        request.topic(),
        request.segment().topic(),
        done,
        topic ->
            topic
                .rangeOf(request.segment())
                .ifPresentOrElse(
                    range -> sealer.roll(topic, range, reason, done), () -> done.ok(Done.DONE)));
  }

  private void withTopic(TopicName name, Callback<?> done, Consumer<Topic> action) {
    done.delegateFailure(action).complete(context.topics().find(name));
  }

  private void withTopic(TopicName name, TopicId id, Callback<?> done, Consumer<Topic> action) {
    done.delegateFailure(action).complete(context.topics().find(name, id));
  }

  private void runRound() {
    elections.noteSilentBrokers();
    taskRunner.newRound();
    orphans.runRound();
    deletion.runRound();
    uptime.runRound();
    retention.runRound();
    producerExpiry.runRound();
    autoSplitMerge.runRound();
    // While many brokers answer late, moving or copying segments makes them later still.
    boolean isDue = ++roundsRun % (1L << (2 * context.replicas().timeoutDoublings())) == 0;
    // A broker in a minority has a wrong view of which brokers are up.
    if (isDue && !context.view().get().inMinority()) {
      ClusterFitness clusterFitness = new ClusterFitness(context);
      writerBalancer.runRound(clusterFitness);
      followerAdmission.runRound(clusterFitness);
      supersededTenures.runRound();
      census.whenCurrent(Callback.of(current -> runRepairRound(), resigned -> {}));
      idleBalancer.runRound(clusterFitness);
    }
  }

  private void runRepairRound() {
    ClusterFitness clusterFitness = new ClusterFitness(context);
    sealedCopyAdmission.runRound();
    rereplicator.runRound(ClusterFitness.afterDrains(context));
    removedDiskCleanup.runRound(clusterFitness);
    surplusCopies.runRound(clusterFitness);
    lostSegments.runRound();
  }

  private void onReplicaTaskDone() {
    rereplicator.wake();
  }
}
