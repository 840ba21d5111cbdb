package dev.keel.lab.cluster.scenario.access;

import static dev.keel.protocol.access.Right.ADMIN;
import static dev.keel.protocol.access.Right.CONSUME;
import static dev.keel.protocol.access.Right.DESCRIBE;
import static dev.keel.protocol.access.Right.PRODUCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.access.AccessMatrix.Row;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.SortKey;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SequenceRules;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.BetweenBrokers;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.Plane;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * The {@link AccessMatrix} of Keel's own protocol: a row for each message that a client may send.
 */
class KeelProtocolAccessTest {
  private static final TopicName TOPIC = new TopicName("arrivals");

  private static final GroupName GROUP = new GroupName("billing");
  private static final MemberId MEMBER = new MemberId(new Generation(1), 1);
  private static final MemberRef MEMBER_REF = new MemberRef(GROUP, MEMBER);
  private static final FencingToken FENCING = new FencingToken(Term.NONE, new Generation(1));

  /** An attempt that is allowed names this topic's id, so it changes nothing. */
  private static final TopicId NO_TOPIC = new TopicId(0);

  /** These have no answer that could be a refusal, so they have tests of their own. */
  private static final List<Class<?>> UNANSWERED =
      List.of(
          Notice.Watch.class,
          Notice.Grant.class,
          Notice.Cancel.class,
          Notice.Deliver.class,
          Notice.End.class,
          Notice.OverQuota.class,
          Notice.PeerStatus.class,
          Notice.AssignmentChanged.class);

  private final SecuredCluster secured = new SecuredCluster(3);
  private final SimCluster cluster = secured.cluster;
  private final Segment segment = cluster.createTopic(TOPIC.value()).ranges().getFirst();
  private final SegmentLocation location = locate();
  private final SimBroker writer = cluster.writerOf(TOPIC.value());
  private int tokens;

  @Test
  void everyOperationNeedsItsRights() {
    var matrix =
        new AccessMatrix(
            this::newToken,
            rules -> {
              String secret = newToken(rules);
              secured.revoke("token-" + tokens);
              cluster.runFor(SecuredCluster.SPREAD);
              return secret;
            });

    assertThat(matrix.violations(rows())).isEmpty();
  }

  @Test
  void everyMessageThatAClientMaySendHasARow() {
    List<String> messages =
        Stream.of(Request.class, Notice.class)
            .flatMap(KeelProtocolAccessTest::variantsOf)
            .filter(
                type -> !BetweenBrokers.class.isAssignableFrom(type) && !UNANSWERED.contains(type))
            .map(Class::getSimpleName)
            .toList();

    assertThat(rows()).extracting(Row::name).containsAll(messages);
  }

  @Test
  void unansweredNoticesDoNothingWithoutAToken() {
    var watch =
        new Notice.Watch(
            cluster
                .await(cluster.admin().view())
                .map()
                .watchedBy(segment.placement().writer())
                .getFirst());
    String secret = secured.create("reader", "consume:topic:arrivals");
    cluster.runFor(SecuredCluster.SPREAD);
    cluster.publish(TOPIC.value(), "a1");
    TokenConnection reader = connect(secret);
    TokenConnection stranger = connect(null);
    assertThat(reader.tell(subscribe(null, 0))).isEmpty();

    for (Notice notice :
        List.of(
            watch,
            new Notice.Cancel(1),
            new Notice.Grant(1, 1 << 20),
            new Notice.End(1, null),
            new Notice.OverQuota(),
            new Notice.Deliver(1, List.of(), 0, true),
            new Notice.PeerStatus(watch.broker(), false),
            new Notice.AssignmentChanged(MEMBER_REF, null))) {
      assertThat(stranger.tell(notice)).isEmpty();
    }

    assertThat(reader.tell(new Notice.Grant(1, 1 << 20)))
        .hasOnlyElementsOfType(Notice.Deliver.class)
        .isNotEmpty();
    assertThat(reader.tell(watch)).hasOnlyElementsOfType(Notice.PeerStatus.class).isNotEmpty();
  }

  private List<Row> rows() {
    VnodeId vnode = cluster.await(cluster.admin().view()).map().ring().ownerOf(TOPIC.value());
    DiskId noDisk = new DiskId(0);
    var query = new SearchQuery("", SortKey.FIRST, 1);
    var cursor = new DecodedCursor(Map.of(), null);
    var tail = new OrphanedTail(TOPIC, segment.id(), 0, 1, noDisk, false);
    var policy = new AccessPolicy("new", List.of(AccessRule.cluster(ADMIN)), 0);
    RecordPacker packer = new RecordPacker(0);
    packer.add(NewRecord.of("a", "a1"));
    Permission member = Permission.group(CONSUME, GROUP.value());
    return List.of(
        row(
            new DataRequest.Produce(
                segment.id(), new ProducerId(1), 0, new long[] {1}, packer.finish()),
            topic(PRODUCE)),
        new Row(
            "Subscribe",
            List.of(topic(CONSUME)),
            secret -> connect(secret).subscribe(subscribe(null, 1 << 20))),
        new Row(
            "Subscribe as a member",
            List.of(topic(CONSUME), member),
            secret ->
                connect(secret)
                    .subscribe(
                        subscribe(new Notice.Subscribe.MemberToken(MEMBER_REF, FENCING), 1 << 20))),
        new Row(
            "Locate",
            List.of(topic(PRODUCE)),
            List.of(topic(CONSUME)),
            secret ->
                connect(secret)
                    .call(
                        new TopicRequest.Locate(
                            TOPIC, null, StepFunction.ZERO, List.of(segment.id())))),
        row(new TopicRequest.IdentifyTopic(TOPIC), topic(PRODUCE)),
        row(
            new TopicRequest.ClaimName(TOPIC, new ProducerId(2), 1, SequenceRules.DEFAULT),
            topic(PRODUCE)),
        row(
            new TopicRequest.MarkStored(TOPIC, new ProducerId(2), new NameClaim(0, 1, 0), 1),
            topic(PRODUCE)),
        row(new TopicRequest.NoteBatch(TOPIC, new ProducerId(2), null, 0), topic(PRODUCE)),
        row(
            new TopicRequest.ElectListener(
                TOPIC, new ProducerId(3), 1, TopicRequest.ElectListener.Condition.NO_LEADER, null),
            topic(PRODUCE),
            topic(ADMIN)),
        row(new TopicRequest.Resolve(TOPIC, StartPosition.EARLIEST), topic(CONSUME)),
        row(new TopicRequest.SkipMissing(TOPIC, StepFunction.ZERO), topic(CONSUME)),
        row(new TopicRequest.CheckAcknowledged(TOPIC, NO_TOPIC, StepFunction.ZERO), topic(CONSUME)),
        row(
            new TopicRequest.FindResent(TOPIC, NO_TOPIC, Map.of(), StepFunction.ZERO, 0, null),
            topic(CONSUME)),
        row(new TopicRequest.ReadOrphans(tail, 0), topic(CONSUME)),
        row(new TopicRequest.DescribeTopic(TOPIC), topic(DESCRIBE)),
        row(new TopicRequest.MeasureSize(TOPIC), topic(DESCRIBE)),
        row(new TopicRequest.MeasureLag(TOPIC, NO_TOPIC, StepFunction.ZERO), topic(DESCRIBE)),
        row(new TopicRequest.MeasureActivity(TOPIC, 60_000), topic(DESCRIBE)),
        row(new TopicRequest.CountDeletions(TOPIC), topic(ADMIN)),
        row(new TopicRequest.CreateTopic(TOPIC, TopicSettings.DEFAULT, 0), topic(ADMIN)),
        row(new TopicRequest.ResumeRetention(TOPIC, NO_TOPIC, 0), topic(ADMIN)),
        row(new TopicRequest.AlterTopic(TOPIC, NO_TOPIC, 0, TopicSettings.DEFAULT), topic(ADMIN)),
        row(new TopicRequest.DeleteTopic(TOPIC, NO_TOPIC), topic(ADMIN)),
        row(new TopicRequest.Split(TOPIC, NO_TOPIC, 0, KeyRange.ALL), topic(ADMIN)),
        row(new TopicRequest.Merge(TOPIC, NO_TOPIC, 0, KeyRange.ALL), topic(ADMIN)),
        row(new TopicRequest.Revive(TOPIC, NO_TOPIC, List.of()), topic(ADMIN)),
        row(new TopicRequest.SkipForGroup(TOPIC, GROUP), topic(ADMIN)),
        row(new TopicRequest.FenceResends(tail, List.of(), 0, 0), topic(ADMIN)),
        row(new TopicRequest.ListOrphans(tail.topic()), topic(DESCRIBE)),
        row(new TopicRequest.DiscardOrphans(tail), topic(ADMIN)),
        row(
            new GroupRequest.Join(GROUP, 2, List.of(TOPIC), StartPosition.EARLIEST),
            member,
            topic(CONSUME)),
        row(new GroupRequest.ReportLag(GROUP, TOPIC), member, topic(CONSUME)),
        row(new GroupRequest.GetGeneration(GROUP), member),
        row(new GroupRequest.Sync(GROUP, MEMBER, false), member),
        row(new GroupRequest.Commit(GROUP, MEMBER, FENCING, cursor, false), member),
        row(new GroupRequest.Leave(GROUP, MEMBER), member),
        row(new GroupRequest.CheckCoverage(GROUP, cursor), member),
        row(new GroupRequest.DescribeGroup(GROUP), Permission.group(DESCRIBE, GROUP.value())),
        row(
            new GroupRequest.DeleteGroup(GROUP, new Generation(1)),
            Permission.group(ADMIN, GROUP.value())),
        row(
            new Request.Heartbeat(
                List.of(new Request.Heartbeat.Beat(MEMBER_REF, new Generation(1)))),
            member),
        row(new Request.FindLeader(vnode, Term.NONE, List.of())),
        row(new Request.InspectRoot(), Permission.cluster(DESCRIBE)),
        row(new Request.RecoverRoot(false), Permission.cluster(ADMIN)),
        row(new Request.SplitVnode(vnode, 0), Permission.cluster(ADMIN)),
        row(new Request.RecoverVnode(vnode, null), Permission.cluster(ADMIN)),
        row(new VnodeRequest.ListTopics(vnode, Long.MIN_VALUE)),
        row(
            new VnodeRequest.ListLeaderEpochs(vnode, Long.MIN_VALUE, new ProducerId(3)),
            Permission.cluster(ADMIN)),
        row(new VnodeRequest.ListGroups(vnode, Long.MIN_VALUE)),
        row(new VnodeRequest.SearchTopics(vnode, Long.MIN_VALUE, query)),
        row(new VnodeRequest.SearchGroups(vnode, Long.MIN_VALUE, query, null)),
        row(new VnodeRequest.SearchGroups(vnode, Long.MIN_VALUE, query, TOPIC), topic(DESCRIBE)),
        row(new VnodeRequest.Inspect(vnode), Permission.cluster(DESCRIBE)),
        row(new ClusterRequest.View()),
        row(new ClusterRequest.GetRoutes(List.of(0L), List.of())),
        row(new ClusterRequest.ReadMap()),
        row(new ClusterRequest.Init(3, 4, 1 << 20), Permission.cluster(ADMIN)),
        row(new ClusterRequest.RaiseFeatureLevel(0), Permission.cluster(ADMIN)),
        row(new ClusterRequest.GiveUp(List.of(noDisk), false), Permission.cluster(ADMIN)),
        row(new ClusterRequest.SetDeparture(noDisk, null, 0), Permission.cluster(ADMIN)),
        row(
            new ClusterRequest.CreateAccessToken(policy, Bytes.EMPTY, 0),
            Permission.cluster(ADMIN)),
        row(new ClusterRequest.RevokeAccessToken(1, "absent"), Permission.cluster(ADMIN)),
        row(new ClusterRequest.ListAccessTokens(0), Permission.cluster(ADMIN)));
  }

  private Row row(Request<?> request, Permission... needs) {
    return new Row(
        request.getClass().getSimpleName(),
        List.of(needs),
        secret -> connect(secret).call(request));
  }

  private static Permission topic(Right right) {
    return Permission.topic(right, TOPIC.value());
  }

  private Notice.Subscribe subscribe(
      Notice.Subscribe.@Nullable MemberToken member, int windowBytes) {
    return new Notice.Subscribe(
        1,
        segment.id(),
        StepFunction.ZERO,
        location.end(),
        member,
        windowBytes,
        location.signature());
  }

  private SegmentLocation locate() {
    String secret = secured.create("locator", "consume:topic:arrivals");
    return new TokenConnection(cluster, cluster.leaderFor(TOPIC.value()), Plane.CLIENTS, secret)
        .ask(new TopicRequest.Locate(TOPIC, null, StepFunction.ZERO, List.of()))
        .locations()
        .getFirst();
  }

  private TokenConnection connect(@Nullable String secret) {
    return new TokenConnection(cluster, writer, Plane.CLIENTS, secret);
  }

  private String newToken(List<AccessRule> rules) {
    String secret = secured.create("token-" + ++tokens, rules, AccessPolicy.NO_QUOTA);
    assertThat(secured.answerOf(writer, secret)).isNull();
    return secret;
  }

  private static Stream<Class<?>> variantsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(KeelProtocolAccessTest::variantsOf)
        : Stream.of(type);
  }
}
