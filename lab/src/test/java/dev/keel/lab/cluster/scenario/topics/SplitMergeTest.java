package dev.keel.lab.cluster.scenario.topics;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.BillingMember;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.protocol.keys.KeySet;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SplitMergeTest {
  private static final Bytes KEY = Bytes.utf8("a");
  private static final List<String> ARRIVALS = List.of("arrivals");

  private final SimCluster cluster = new SimCluster(4, 3, StorageSettings.DEFAULT);
  private final BillingMember.BilledRecords billedRecords = new BillingMember.BilledRecords();

  @BeforeEach
  void createTopic() {
    cluster.createTopic("arrivals");
  }

  @Test
  void aRecordWhoseAcknowledgmentWasLostBeforeASplitIsStoredOnce() {
    var client = cluster.newClient();
    var producer = client.keel().producer();
    var writer = cluster.writerOf("arrivals").machine();
    cluster.await(producer.send("arrivals", "a", "a1"));

    cluster.world().cut(writer, client.machine());
    var unheard =
        Stream.of("a2", "b1", "c1", "d1")
            .map(value -> producer.send("arrivals", value.substring(0, 1), value))
            .toList();
    cluster.runFor(Duration.ofMillis(50));
    cluster.await(cluster.admin().split("arrivals", KEY));
    cluster.world().breakConnections(writer, client.machine());
    cluster.world().heal();
    unheard.forEach(cluster::await);

    assertThat(cluster.readValues("arrivals", Start.EARLIEST))
        .containsExactly("a1", "a2", "b1", "c1", "d1");
  }

  @Test
  void aSplitLeavesTheOtherRangesAlone() {
    var before = cluster.await(cluster.admin().split("arrivals", KEY)).ranges();

    var after = cluster.await(cluster.admin().split("arrivals", KEY)).ranges();

    assertThat(after).hasSize(3).containsAnyElementsOf(before);
  }

  @Test
  void rangesThatSplitAtOnceAreSharedEvenly() {
    cluster.await(cluster.admin().alterTopic("arrivals", settings -> settings.withMinRanges(24)));
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(
            cluster.describe("arrivals").ranges().stream()
                .collect(groupingBy(segment -> segment.placement().writer(), counting()))
                .values())
        .containsExactly(8L, 8L, 8L);
  }

  @Test
  void aMergeAcrossTwoMembersWaitsForOneToHoldItAll() {
    cluster.await(cluster.admin().split("arrivals", KEY));
    var feeds = KeyedLoad.trickle(cluster, "arrivals");
    var members = List.of(biller(), biller());
    cluster.runFor(Duration.ofSeconds(2));

    cluster.await(cluster.admin().merge("arrivals", KEY));
    cluster.runFor(Duration.ofSeconds(2));
    feeds.stop();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(members)
        .extracting(member -> member.assignment().topics().getFirst().ownedKeys().keys())
        .containsExactlyInAnyOrder(KeySet.ALL, KeySet.NONE);
    billedRecords.assertBalanced(cluster.read("arrivals", Start.EARLIEST).records());
  }

  @Test
  void aTopicIsNeverMergedBelowItsMinimumAndGrowsToMeetIt() {
    cluster.await(cluster.admin().alterTopic("arrivals", settings -> settings.withMinRanges(3)));
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(ranges()).isEqualTo(3);
    assertThat(List.of("a", "b", "c", "d", "e", "f"))
        .allSatisfy(
            key ->
                assertThat(
                        cluster
                            .awaitFailure(cluster.admin().merge("arrivals", Bytes.utf8(key)))
                            .code())
                    .isEqualTo(ErrorCode.CONFLICT));
  }

  @Test
  void aHundredfoldLoadSpreadsOverTheBrokersAndThenMergesBack() {
    var feeds = KeyedLoad.trickle(cluster, "arrivals", 500);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(ranges()).isOne();

    feeds.at(10_000);
    cluster.runFor(Duration.ofSeconds(20));
    var spread = cluster.describe("arrivals").ranges();
    feeds.at(100);
    cluster.runFor(Duration.ofSeconds(70));

    assertThat(spread.stream().map(segment -> segment.placement().writer()).distinct()).hasSize(3);
    assertThat(ranges()).isOne();
    feeds.audit();
  }

  @Test
  void aSingleHotKeyIsNotChased() {
    var feeds = new KeyedLoad(cluster, "arrivals", 1, 1).at(10_000);

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(feeds.acknowledged()).isGreaterThan(100_000);
    assertThat(ranges()).isOne();
  }

  @Test
  void aLaggingGroupWithIdleMembersGetsRangesForThemAndSharesItsBacklog() {
    var feeds = KeyedLoad.trickle(cluster, "arrivals", 100).at(1000);
    cluster.runFor(Duration.ofSeconds(10));
    feeds.stop();
    var members = List.of(biller(), biller(), biller(), biller());
    members.forEach(member -> member.slowTo(100));

    cluster.runFor(Duration.ofSeconds(40));

    assertThat(ranges()).isEqualTo(4);
    assertThat(members).allSatisfy(member -> assertThat(member.billed()).isGreaterThan(1500));
    billedRecords.assertBalanced(cluster.read("arrivals", Start.EARLIEST).records());
  }

  @Test
  void rangesThatMembersAreUsingStayUntilTheMembersGo() {
    cluster.await(cluster.admin().split("arrivals", KEY));
    biller();
    var second = biller();

    cluster.runFor(Duration.ofMinutes(3));
    int whileShared = ranges();
    second.leave();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(whileShared).isEqualTo(2);
    assertThat(ranges()).isOne();
  }

  private BillingMember biller() {
    return new BillingMember(cluster, "billing", ARRIVALS, billedRecords);
  }

  private int ranges() {
    return cluster.describe("arrivals").ranges().size();
  }
}
