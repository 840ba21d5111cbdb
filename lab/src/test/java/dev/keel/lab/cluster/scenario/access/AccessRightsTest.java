package dev.keel.lab.cluster.scenario.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.SearchPage;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.NewRecord;
import dev.keel.common.Outcome;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.NamePattern;
import dev.keel.protocol.cluster.KafkaEndpoint;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.SortKey;
import dev.keel.protocol.search.TopicHit;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.SegmentSignature;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.runtime.Plane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a token can and cannot do through the library, and what forged messages gain it. */
class AccessRightsTest {
  private static final TopicName OURS = new TopicName("port.arrivals");
  private static final Duration WAIT = Duration.ofSeconds(2);

  private final SecuredCluster secured = new SecuredCluster(3);
  private final SimCluster cluster = secured.cluster;
  private final String billing =
      secured.create("billing", "consume:topic:port.*", "consume:group:billing");

  @BeforeEach
  void createTopics() {
    cluster.createTopic("port.arrivals");
    cluster.createTopic("payroll");
  }

  @Test
  void theRosterDoesNotNameTheTopicsThatKafkasListenersPartition() {
    SimBroker broker = cluster.brokers().getFirst();
    broker.announceKafka(new KafkaEndpoint(broker.address(), Map.of("payroll", 4)));
    broker.restart();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(broker.node().view().orElseThrow().map().toString()).contains("payroll");

    var admin = secured.clientWith(billing).clusterAdmin();

    assertThat(cluster.await(admin.view()).toString()).doesNotContain("payroll");
    assertThat(cluster.await(admin.freshView()).toString()).doesNotContain("payroll");
  }

  @Test
  void aTokenWorksAsSoonAsItIsCreatedAndOnlyForItsRights() {
    for (SimBroker seed : cluster.brokers()) {
      String secret = secured.create("feed-of-" + seed, "produce:topic:port.arrivals");
      InternalClient feed = cluster.newClient(List.of(seed.address()), secret).keel();
      cluster.await(feed.admin().describeTopic("port.arrivals"));
      cluster.await(feed.producer().send("port.arrivals", "a", "a1"));
      assertThat(cluster.awaitFailure(feed.producer().send("payroll", "a", "a1")).code())
          .isEqualTo(ErrorCode.FORBIDDEN);
    }
    cluster.await(cluster.admin().split("port.arrivals", Bytes.utf8("a")));
    cluster.publish("port.arrivals", "a2");
    InternalClient client = secured.clientWith(billing);
    GroupConsumer member =
        cluster.await(client.join("billing", List.of("port.arrivals"), Start.EARLIEST));

    List<String> values = new ArrayList<>();
    while (values.size() < 4) {
      Delivery delivery = cluster.await(member.poll(10, WAIT));
      values.addAll(SimCluster.valuesOf(delivery.records()));
      cluster.await(member.commit(delivery.cursor()));
    }

    assertThat(values).containsExactly("a1", "a1", "a1", "a2");
    assertThat(cluster.awaitFailure(client.producer().send("port.arrivals", "a", "a3")))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.FORBIDDEN, Outcome.REFUSED);
    assertThat(
            cluster
                .awaitFailure(
                    client.join("billing", List.of("port.arrivals", "payroll"), Start.EARLIEST))
                .code())
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(cluster.awaitFailure(secured.clientWith(null).admin().listTopics()).code())
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void aMissingRightIsNotTakenForAnOutage() {
    ClusterAdmin admin = secured.clientWith(billing).clusterAdmin();
    var everything = new SearchQuery("", SortKey.FIRST, 10).within(List.of(NamePattern.ALL));

    assertThat(cluster.awaitFailure(admin.clusterStatus()).code()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(
            cluster
                .awaitFailure(admin.search().groups(everything, new TopicName("payroll")))
                .code())
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(cluster.await(admin.listOrphans(OURS.value()))).isEmpty();
  }

  @Test
  void norIsAQuota() {
    for (int i = 0; i < 100; i++) {
      var record = new NewRecord(Bytes.utf8("a"), noise(20_000), Map.of());
      cluster.await(cluster.client().producer().send("payroll", record));
    }
    String secret = secured.create("slow", List.of(AccessRule.parse("consume:topic:*")), 1_000);
    Reader reader = cluster.await(secured.clientWith(secret).read("payroll", Start.EARLIEST));
    assertThat(cluster.await(reader.poll(100, WAIT)).records()).isNotEmpty();

    assertThat(cluster.awaitFailure(reader.poll(100, WAIT)).message()).contains("quota");
  }

  @Test
  void aTokenOfAnotherClusterIsNamedAsTheProblem() {
    String foreign = AccessSecret.generate(1_000, cluster.world().random()).reveal();

    assertThat(cluster.awaitFailure(secured.clientWith(foreign).admin().listTopics()).message())
        .contains("another cluster");
  }

  @Test
  void listingsShowOnlyWhatTheTokenMaySee() {
    cluster.await(
        cluster.client().join("billing", List.of("port.arrivals", "payroll"), Start.EARLIEST));
    cluster.await(cluster.client().join("salaries", List.of("payroll"), Start.EARLIEST));
    ClusterAdmin admin = secured.clientWith(billing).clusterAdmin();
    var everything = new SearchQuery("", SortKey.FIRST, 10).within(List.of(NamePattern.ALL));

    assertThat(cluster.await(admin.listTopics())).containsExactly("port.arrivals");
    assertThat(cluster.await(admin.listGroups())).containsExactly("billing");
    SearchPage<TopicHit> topics = cluster.await(admin.search().topics(everything));
    assertThat(topics.hits()).extracting(TopicHit::name).containsExactly(OURS);
    assertThat(topics.matches()).isEqualTo(1);
    assertThat(cluster.await(admin.search().groups(everything, null)).hits())
        .extracting(GroupHit::firstTopics)
        .containsExactly(List.of(OURS));
    assertThat(cluster.awaitFailure(admin.describeGroup("billing")).code())
        .as("its lag in payroll is not given as zero")
        .isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void aStreamMustNameTheTopicAndTheEndThatWereSigned() {
    cluster.publish("port.arrivals", "a1");
    cluster.publish("payroll", "a1");
    SegmentLocation ours =
        connectTo(cluster.leaderFor(OURS.value()))
            .ask(new TopicRequest.Locate(OURS, null, StepFunction.ZERO, List.of()))
            .locations()
            .getFirst();
    SegmentId theirs = cluster.describe("payroll").ranges().getFirst().id();
    TokenConnection toOurWriter = connectTo(cluster.writerOf(OURS.value()));
    TokenConnection toTheirWriter = connectTo(cluster.writerOf("payroll"));

    assertThat(toTheirWriter.subscribe(stream(theirs, ours.end(), ours.signature())))
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(toOurWriter.subscribe(stream(ours.segment(), 1, ours.signature())))
        .as("an end of its own choice, which might lie beyond the acknowledged records")
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(toOurWriter.subscribe(stream(ours.segment(), ours.end(), null)))
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(toOurWriter.subscribe(stream(ours.segment(), ours.end(), ours.signature())))
        .isNull();
  }

  @Test
  void aComplaintAboutAnotherTopicsWriterIsIgnored() {
    Ring ring = cluster.await(cluster.admin().view()).map().ring();
    String neighbour =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "payroll-" + i)
            .filter(name -> ring.ownerOf(name).equals(ring.ownerOf(OURS.value())))
            .findFirst()
            .orElseThrow();
    SegmentId theirs = cluster.createTopic(neighbour).ranges().getFirst().id();
    cluster.publish(neighbour, "a1");
    cluster.publish(OURS.value(), "a1");
    TokenConnection leader = connectTo(cluster.leaderFor(OURS.value()));
    List<Object> probed = new ArrayList<>();
    cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame())
                  instanceof Frame.Call(long id, DataRequest.Open open)) {
                probed.add(open.descriptor().topic());
              }
            });

    leader.ask(
        new TopicRequest.Locate(
            OURS,
            null,
            StepFunction.ZERO,
            List.of(theirs, cluster.describe(OURS.value()).ranges().getFirst().id())));
    cluster.runFor(Duration.ofMillis(100));

    assertThat(probed).containsOnly(OURS);
  }

  @Test
  void aClientCannotGoRoundTheChecksByDiallingAnotherPlane() {
    SimBroker leader = cluster.leaderFor("payroll");
    var describe = new TopicRequest.DescribeTopic(new TopicName("payroll"));

    for (Plane plane : Plane.values()) {
      assertThat(new TokenConnection(cluster, leader, plane, billing).call(describe))
          .isEqualTo(ErrorCode.FORBIDDEN);
    }
  }

  @Test
  void aQuotaSlowsItsOwnTokenOnlyAndLosesNothing() {
    String secret =
        secured.create(
            "metered",
            Stream.of("produce:topic:*", "consume:topic:*").map(AccessRule::parse).toList(),
            20_000);
    InternalClient metered = secured.clientWith(secret);

    assertThat(timeToProduce(metered)).isBetween(Duration.ofSeconds(7), Duration.ofSeconds(14));
    assertThat(timeToRead(metered)).isBetween(Duration.ofSeconds(5), Duration.ofSeconds(14));
    assertThat(timeToRead(cluster.client())).isLessThan(Duration.ofSeconds(2));
    assertThat(timeToProduce(cluster.client())).isLessThan(Duration.ofSeconds(2));
  }

  /** Sends 200 KB that do not compress, with 20 KB in flight. */
  private Duration timeToProduce(InternalClient client) {
    Duration start = cluster.world().now();
    Producer producer = client.producer();
    for (int round = 0; round < 10; round++) {
      Stream.generate(
              () ->
                  producer.send("payroll", new NewRecord(Bytes.utf8("a"), noise(2_000), Map.of())))
          .limit(10)
          .toList()
          .forEach(cluster::await);
    }
    return cluster.world().now().minus(start);
  }

  private Duration timeToRead(InternalClient client) {
    Duration start = cluster.world().now();
    Reader reader = cluster.await(client.read("payroll", Start.EARLIEST));
    for (int records = 0; records < 100; ) {
      records += cluster.await(reader.poll(100, WAIT)).records().size();
    }
    return cluster.world().now().minus(start);
  }

  private Bytes noise(int length) {
    byte[] bytes = new byte[length];
    cluster.world().random().nextBytes(bytes);
    return Bytes.wrap(bytes);
  }

  private TokenConnection connectTo(SimBroker broker) {
    assertThat(secured.answerOf(broker, billing)).isNull();
    return new TokenConnection(cluster, broker, Plane.CLIENTS, billing);
  }

  private static Notice.Subscribe stream(
      SegmentId segment, long until, @Nullable SegmentSignature signature) {
    return new Notice.Subscribe(1, segment, StepFunction.ZERO, until, null, 1 << 20, signature);
  }
}
