package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ForwardedCalls;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.group.FetchClaim;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest.Fence;
import dev.keel.protocol.wire.DataRequest.FillCopy;
import dev.keel.protocol.wire.DataRequest.Open;
import dev.keel.protocol.wire.DataRequest.Replicate;
import dev.keel.protocol.wire.DataRequest.Stop;
import dev.keel.protocol.wire.VnodeRequest.ConfirmFetches;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One story for each rule of sealing and serving that random faults proved too blunt to test. */
class FencingRulesTest {
  private static final TopicName ARRIVALS = new TopicName("arrivals");

  private final SimCluster cluster = new SimCluster(12, 5, StorageSettings.DEFAULT);
  private final Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
  private final SimBroker writer = cluster.writerOf("arrivals");
  private final List<SimBroker> followers =
      segment.placement().followers().stream().map(cluster::withDisk).toList();
  private final RawClient peer = RawClient.posingAsBroker(cluster);

  @Test
  @Reaches(Mark.FENCED_FOLLOWER_REFUSES_AN_APPEND)
  void aFenceThatWasAnsweredOutlivesAPowerCutAndRefusesTheWriter() {
    var follower = followers.getFirst();
    var batch = batchAt(0);
    // A power cut may spare a write that was not flushed, so this is tried on many segments.
    for (long number = 100; number < 120; number++) {
      var each =
          new Segment(
              new SegmentId(segment.id().topic(), number), KeyRange.ALL, 0, segment.placement());
      var append = new Replicate(List.of(new Replicate.Append(each.id(), 0, List.of(batch))));

      cluster.await(peer.send(follower, new Fence(each)));
      follower.machine().cutPower();
      follower.start();

      var answer = cluster.awaitAnswer(() -> peer.send(follower, append), any -> true);
      assertThat(answer.byIndex()).containsEntry(0, new Replicate.Rejection(true, 0));
    }
  }

  @Test
  void aWriterThatHasReportedAnEndNeverOpensEvenIfItHadNotBegun() {
    var open =
        new Open(
            new SegmentDescriptor(ARRIVALS, TopicSettings.DEFAULT, 0, 1, segment, List.of(), false),
            0);

    assertThat(cluster.await(peer.send(writer, new Stop(segment)))).isEqualTo(CopySummary.EMPTY);

    assertThat(cluster.awaitFailure(peer.send(writer, open)).code()).isEqualTo(ErrorCode.MOVED);
  }

  @Test
  void aWriterThatHasAnsweredAFenceTakesNoMore() {
    cluster.publish("arrivals", "a1");

    assertThat(cluster.await(peer.send(writer, new Fence(segment))).copy().end()).isOne();

    assertThat(cluster.awaitFailure(peer.produce(segment, 0, 1, "a2")).code())
        .isEqualTo(ErrorCode.MOVED);
  }

  @Test
  @Reaches(Mark.FENCED_FOLLOWER_REFUSES_AN_APPEND)
  void aReplicaThatASealHasFilledRefusesTheWriter() {
    cluster.publish("arrivals", "a1");
    var follower = followers.getFirst();
    var late = new Replicate.Append(segment.id(), 0, List.of(batchAt(1)));

    cluster.await(peer.send(follower, new FillCopy(segment, 1, segment.placement().writer())));

    assertThat(cluster.await(peer.send(follower, new Replicate(List.of(late)))).byIndex())
        .containsEntry(0, new Replicate.Rejection(true, 1));
  }

  @Test
  void aRecordThatOnlyTheWriterHasIsShownToNobody() {
    cluster.publish("arrivals", "a1");
    var reader = cluster.await(cluster.client().read("arrivals", Start.EARLIEST));
    cluster.await(reader.poll(10, Duration.ofSeconds(1)));

    followers.forEach(follower -> cluster.world().cut(writer.machine(), follower.machine()));
    var unacknowledged = peer.produce(segment, 0, 1, "a2");
    cluster.runFor(Duration.ofMillis(100));
    var late = peer.read(writer, segment, SegmentLocation.OPEN);

    assertThat(cluster.await(late).next()).isEqualTo(1);
    assertThat(unacknowledged).isNotDone();
  }

  @Test
  @Reaches(Mark.SEAL_FILLS_A_SHORTER_COPY)
  void aSealIsNotCommittedUntilAMajorityHoldsAllOfIt() {
    var topic = topicWhoseLeaderHoldsNoCopy();
    var placement = cluster.describe(topic).ranges().getFirst().placement();
    var dead = cluster.withDisk(placement.writer()).machine();
    var behind = cluster.withDisk(placement.followers().get(0)).machine();
    var ahead = cluster.withDisk(placement.followers().get(1)).machine();
    cluster.world().cut(dead, behind);
    cluster.publish(topic, "a1");
    ForwardedCalls.blockFor(cluster, Duration.ofMillis(5100));
    dead.cutPower();
    cluster.world().breakConnections(dead, behind);
    cluster.world().cut(ahead, behind);

    var split = cluster.admin().split(topic, Bytes.EMPTY);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.describe(topic).sealedSegments()).isZero();
    cluster.world().heal();

    assertThat(cluster.await(split).sealedSegments()).isOne();
    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void aMemberIsServedNeitherAnothersKeysNorAnActiveRangeThatItHoldsOnlyAPartOf() {
    var calls = cluster.client().groupCalls();
    cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));
    var first =
        new MemberRef(
            new GroupName("billing"),
            cluster.await(calls.join("billing", List.of("arrivals"), Start.EARLIEST)).member());
    cluster.await(calls.join("billing", List.of("arrivals"), Start.EARLIEST));
    cluster.await(calls.commit(first, cluster.await(calls.heartbeat(first)).token(), null, true));
    var half = cluster.await(calls.heartbeat(first));
    var topic = segment.id().topic();
    var own = half.topics().getFirst().ownedKeys().keys();
    var claims =
        List.of(
            new FetchClaim(first, half.token(), topic, own, null),
            new FetchClaim(first, half.token(), topic, own, KeyRange.ALL),
            new FetchClaim(first, half.token(), topic, KeySet.ALL, null));
    var vnode = cluster.await(cluster.admin().view()).map().ring().ownerOf("billing");

    var decisions =
        cluster.await(
            peer.send(cluster.coordinatorOf("billing"), new ConfirmFetches(vnode, claims)));

    assertThat(decisions.refusals()).containsOnlyKeys(1, 2);
    assertThat(decisions.refusals().values())
        .extracting(Failure::code)
        .containsOnly(ErrorCode.NOT_OWNER);
  }

  private static Batch batchAt(long position) {
    return new Batch(position, 1, 0, new ProducerId(1), 1, Bytes.wrap(new byte[3]));
  }

  private String topicWhoseLeaderHoldsNoCopy() {
    return IntStream.range(0, 100)
        .mapToObj(i -> "topic-" + i)
        .filter(
            name ->
                cluster.createTopic(name).ranges().getFirst().placement().replicas().stream()
                    .map(cluster::withDisk)
                    .noneMatch(cluster.leaderFor(name)::equals))
        .findFirst()
        .orElseThrow();
  }
}
