package dev.keel.broker.topic;

import dev.keel.broker.topic.state.Plan;
import dev.keel.broker.topic.state.Range;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Progress;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.Load;
import dev.keel.protocol.topic.OrphanedTail;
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
import dev.keel.protocol.wire.TopicRequest.Locate;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import dev.keel.protocol.wire.TopicRequest.Merge;
import dev.keel.protocol.wire.TopicRequest.ReadOrphans;
import dev.keel.protocol.wire.TopicRequest.Resolve;
import dev.keel.protocol.wire.TopicRequest.Revive;
import dev.keel.protocol.wire.TopicRequest.Roll;
import dev.keel.protocol.wire.TopicRequest.Split;
import dev.keel.protocol.wire.TopicRequest.Substitute;
import dev.keel.protocol.wire.TopicRequest.Survey;
import dev.keel.protocol.wire.VnodeRequest.ReportDamage;
import dev.keel.protocol.wire.VnodeRequest.RevokePermits;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Serves a vnode's topics for one term. */
public final class TopicLeader {
  private static final Duration ROUND = Duration.ofSeconds(1);
  private static final Failure RESHAPED =
      Failure.refused(
          ErrorCode.CONFLICT,
          "The range has been split or merged meanwhile: look at the topic, and try again.");

  private final TopicContext context;
  private final Placer placer;
  private final Housekeeper housekeeper;
  private final Sealer sealer;
  private final Opener opener;
  private final Undertaker undertaker;
  private final Locator locator;
  private final Surveyor surveyor;
  private final Reshaper reshaper;
  private final Retention retention;
  private final Revoker revoker;
  private final Reviver reviver;
  private final Mover mover;
  private final Rebuilder rebuilder;
  private final Forgetter forgetter;
  private final Mender mender;
  private final Substitutes substitutes;
  private final OrphanAudit orphans;
  private final Timer rounds;

  public TopicLeader(TopicContext context) {
    Set<SegmentId> open = new HashSet<>();
    this.context = context;
    this.placer = new Placer(context);
    this.housekeeper = new Housekeeper(context, this::choreIsDone);
    this.rebuilder = new Rebuilder(context, housekeeper);
    this.sealer =
        new Sealer(
            context,
            placer,
            segment -> {
              open.remove(segment);
              housekeeper.wake();
              rebuilder.noteSealed(segment);
            });
    this.opener = new Opener(context, sealer, open);
    this.undertaker = new Undertaker(context, sealer, opener, housekeeper);
    this.locator = new Locator(context, opener);
    this.surveyor = new Surveyor(context, opener, locator);
    this.reshaper = new Reshaper(context, sealer);
    this.retention = new Retention(context, opener, sealer);
    this.revoker = new Revoker(context, sealer);
    this.reviver = new Reviver(context, sealer);
    this.substitutes = new Substitutes(context, placer, sealer);
    this.mover = new Mover(context, placer, sealer, substitutes);
    this.forgetter = new Forgetter(context);
    this.mender =
        new Mender(
            context,
            sealer,
            segment -> {
              housekeeper.wake();
              rebuilder.noteSealed(segment);
            });
    this.orphans = new OrphanAudit(context);
    this.rounds = context.loop().every(ROUND, this::runRound);
    sealer.resume();
  }

  public void resign() {
    rounds.cancel();
    mover.resign();
    sealer.resign();
    housekeeper.resign();
  }

  /** The last leader may have written segments too. */
  public void takeOverFrom(DiskId predecessor) {
    undertaker.buryIfMissed(predecessor);
  }

  /** Nothing is read before a quorum round has shown that the term still stands. */
  public void handle(TopicRequest<?> request, Callback<?> done) {
    if (request instanceof Locate locate) {
      locate
          .suspects()
          .forEach(undertaker::hearComplaint); // It only proposes, so it need not wait.
    }
    context.leadership().confirm(done.after(term -> serve(request, done)));
  }

  public void reportDamage(ReportDamage report, Callback<ReportDamage.Wanted> done) {
    context
        .leadership()
        .confirm(done.after(term -> mender.mend(report.replica(), report.segments(), done)));
  }

  public void revoke(RevokePermits request, Callback<RevokePermits.Ended> done) {
    context.leadership().confirm(done.after(term -> revoker.revoke(request.readers(), done)));
  }

  public void reportLoad(List<Load> loads) {
    loads.forEach(reshaper::noteLoad);
  }

  public List<String> offlineTopics() {
    ClusterMap map = context.map();
    return context.topics().all().stream()
        .filter(topic -> topic.hasOfflineRange(map))
        .map(topic -> topic.name().value())
        .toList();
  }

  /** The orphaned tails that may have been acknowledged. */
  public List<OrphanedTail> suspectOrphans() {
    return orphans.suspects();
  }

  public Census census() {
    return Census.take(context.topics(), new Standings(context));
  }

  private void serve(TopicRequest<?> request, Callback<?> done) {
    switch (request) {
      case CountDeletions count ->
          count.replyTo(done).ok(new CountDeletions.Count(context.topics().deletions()));
      case CreateTopic create -> create(create, create.replyTo(done));
      case AlterTopic alter -> alter(alter, alter.replyTo(done));
      case DeleteTopic delete -> delete(delete, delete.replyTo(done));
      case DescribeTopic describe -> describe(describe.topic(), describe.replyTo(done));
      case Split split -> split(split, split.replyTo(done));
      case Merge merge -> merge(merge, merge.replyTo(done));
      case Revive revive ->
          with(
              revive.topic(),
              revive.id(),
              done,
              topic -> reviver.revive(topic, revive.ranges(), revive.replyTo(done)));
      case Roll roll -> roll(roll, roll.replyTo(done));
      case Substitute substitute -> substitutes.name(substitute, substitute.replyTo(done));
      case ReadOrphans read -> orphans.read(read, read.replyTo(done));
      case DiscardOrphans discard -> orphans.drop(List.of(discard.tail()), discard.replyTo(done));
      case Locate locate -> locator.locate(locate, locate.replyTo(done));
      case Resolve resolve ->
          with(
              resolve.topic(),
              done,
              topic -> surveyor.resolve(topic, resolve.start(), resolve.replyTo(done)));
      case MeasureLag lag ->
          with(
              lag.topic(),
              lag.id(),
              done,
              topic ->
                  done.<Steps>after(from -> surveyor.lag(topic, from, lag.replyTo(done)))
                      .complete(Cursor.bounded(lag.from())));
      case CheckAcknowledged check ->
          with(
              check.topic(),
              check.id(),
              done,
              topic -> surveyor.checkAcknowledged(topic, check.positions(), check.replyTo(done)));
      case Survey survey ->
          with(
              survey.topic(),
              done,
              topic -> {
                reshaper.noteGroup(topic, survey.members(), survey.lagging());
                survey.replyTo(done).ok(topic.layout());
              });
    }
  }

  private void create(CreateTopic request, Callback<TopicDescription> done) {
    TopicId id = new TopicId(context.loop().random().nextLong());
    List<Placement> placements = placer.place(request.settings().minRanges(), List.of());
    context
        .leadership()
        .propose(
            new TopicCommand.Create(
                request.topic(), id, request.settings(), placements, request.deletions()),
            done.after(made -> describe(request.topic(), done)));
  }

  private void alter(AlterTopic request, Callback<TopicDescription> done) {
    context
        .leadership()
        .propose(
            new TopicCommand.Alter(
                request.topic(), request.id(), request.settingsVersion(), request.settings()),
            done.after(
                altered ->
                    with(
                        request.topic(),
                        request.id(),
                        done,
                        topic -> {
                          // Each such question carries the settings to the writer.
                          Gather.<Range, Progress>each(
                              List.copyOf(topic.ranges()),
                              (range, told) -> opener.progress(topic, range, told),
                              results -> done.ok(topic.describe(context.map())));
                        })));
  }

  /**
   * The segments are sealed first, so that no writer acknowledges anything once the topic is gone.
   */
  private void delete(DeleteTopic request, Callback<Done> done) {
    Callback.<Topic>of(
            topic -> {
              if (topic.hasOfflineRange(context.map())) {
                Callback<Done> rest =
                    Callback.of(
                        done::ok, failure -> done.fail(failure.withOutcome(Outcome.UNKNOWN)));
                reviver.reviveForDeletion(topic, done.after(revived -> delete(request, rest)));
              } else {
                sealer.replace(topic, Plan.DELETE, done.after(changed -> delete(request, done)));
              }
            },
            gone -> done.ok(Done.DONE))
        .complete(context.topics().find(request.topic(), request.id()));
  }

  private void describe(TopicName name, Callback<TopicDescription> done) {
    done.complete(context.topics().find(name).map(topic -> topic.describe(context.map())));
  }

  private void split(Split request, Callback<TopicDescription> done) {
    with(
        request.topic(),
        request.id(),
        done,
        topic -> {
          Range range = topic.rangeAt(request.range().from());
          KeyRange present = range.keys();
          if (!present.contains(request.range())) {
            done.ok(topic.describe(context.map()));
          } else if (range.layoutVersion() > request.layoutVersion()) {
            done.fail(RESHAPED);
          } else if (present.width() == 1) {
            done.refuse(
                ErrorCode.CONFLICT, "That range has a single key hash, so it cannot be split.");
          } else {
            sealer.replace(topic, Plan.split(present), done.after(changed -> split(request, done)));
          }
        });
  }

  private void merge(Merge request, Callback<TopicDescription> done) {
    with(
        request.topic(),
        request.id(),
        done,
        topic -> {
          List<Range> pieces = topic.rangesOver(request.range().from(), request.range().to());
          if (pieces.size() == 1) {
            done.ok(topic.describe(context.map()));
          } else if (pieces.stream()
              .anyMatch(piece -> piece.layoutVersion() > request.layoutVersion())) {
            done.fail(RESHAPED);
          } else if (pieces.size() > 2) {
            done.refuse(
                ErrorCode.CONFLICT,
                "That range's buddy is itself split: merge the buddy's parts first.");
          } else {
            sealer.replace(
                topic, Plan.merge(request.range()), done.after(changed -> merge(request, done)));
          }
        });
  }

  private void roll(Roll request, Callback<Done> done) {
    with(
        request.topic(),
        request.segment().topic(),
        done,
        topic ->
            topic
                .rangeOf(request.segment())
                .ifPresentOrElse(
                    range -> sealer.roll(topic, range, done), () -> done.ok(Done.DONE)));
  }

  private void with(TopicName name, Callback<?> done, Consumer<Topic> action) {
    done.after(action).complete(context.topics().find(name));
  }

  private void with(TopicName name, TopicId id, Callback<?> done, Consumer<Topic> action) {
    done.after(action).complete(context.topics().find(name, id));
  }

  private void runRound() {
    housekeeper.newRound();
    retention.runRound();
    reshaper.runRound();
    // A minority's picture of who is up is the wrong one to act on.
    if (!context.view().get().inMinority()) {
      Standings standings = new Standings(context);
      mover.runRound(standings);
      rebuilder.runRound(standings);
      forgetter.runRound(standings);
      orphans.runRound();
    }
  }

  private void choreIsDone() {
    rebuilder.wake();
  }
}
