package dev.keel.broker.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Departure;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.Zone;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaPlannerTest {
  @ParameterizedTest
  @CsvSource({"3,64", "4,64", "5,4", "6,64", "7,64", "12,64", "50,256", "400,256"})
  void aNewClusterNeedsNoMove(int brokers, int vnodes) {
    PlannerFixture fixture = new PlannerFixture(brokers, vnodes);

    assertThat(fixture.settle()).isEmpty();
    assertEven(fixture);
  }

  @ParameterizedTest
  @CsvSource({"3,64", "5,64", "12,64", "50,256", "400,256"})
  void aNewDiskTakesThePlaceOfAWipedOneAndNothingElseMoves(int brokers, int vnodes) {
    PlannerFixture fixture = new PlannerFixture(brokers, vnodes);
    fixture.settle();
    DiskId wiped = fixture.disk(1);
    int held = fixture.vnodesOf(wiped).size();

    fixture.lose(wiped);
    fixture.add();

    assertThat(fixture.settle()).hasSize(held).allMatch(move -> move.out().equals(List.of(wiped)));
    assertEven(fixture);
  }

  @ParameterizedTest
  @CsvSource({"3,64,1", "3,64,9", "6,64,6", "50,256,5", "400,256,40"})
  void addedBrokersGetTheirShareAndNoReplicaMovesTwice(int brokers, int vnodes, int added) {
    PlannerFixture fixture = new PlannerFixture(brokers, vnodes);
    List<DiskId> newcomers = Stream.generate(fixture::add).limit(added).toList();

    List<ReplicaMove> moves = fixture.settle();

    assertEven(fixture);
    assertThat(moves)
        .hasSize(newcomers.stream().mapToInt(disk -> fixture.vnodesOf(disk).size()).sum());
  }

  @ParameterizedTest
  @CsvSource({"4,64", "12,64", "50,256", "400,256"})
  void sharesStayEvenThroughLossesAndAdditions(int brokers, int vnodes) {
    PlannerFixture fixture = new PlannerFixture(brokers, vnodes);
    Random random = new Random(1);
    for (int turn = 0; turn < 20; turn++) {
      fixture.lose(fixture.disk(random.nextInt(brokers)));
      fixture.settle();
      assertEven(fixture);
      fixture.add();
      fixture.settle();
      assertEven(fixture);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 140, 250, 399})
  void aBrokerThatJoinsALargeClusterCostsAFewElections(int place) {
    PlannerFixture fixture = new PlannerFixture("abc".repeat(133) + "b", 400);
    DiskId replaced = fixture.disk(place);
    Zone zone = fixture.view(false).map().broker(replaced).orElseThrow().zone();
    fixture.lose(replaced);
    fixture.settle();
    List<DiskId> before = preferredLeaders(fixture);

    fixture.add(zone);
    fixture.settle();

    List<DiskId> after = preferredLeaders(fixture);
    assertThat(IntStream.range(0, after.size()).filter(i -> !after.get(i).equals(before.get(i))))
        .hasSizeLessThan(12);
  }

  @ParameterizedTest
  @ValueSource(ints = {33, 133})
  void leadershipsAreEvenAfterAReplacement(int perZone) {
    PlannerFixture fixture = new PlannerFixture("abc".repeat(perZone), 3 * perZone + 1);
    Random random = new Random(1);
    for (int turn = 0; turn < 3; turn++) {
      DiskId replaced = fixture.disk(random.nextInt(3 * perZone));
      Zone zone = fixture.view(false).map().broker(replaced).orElseThrow().zone();
      fixture.lose(replaced);
      fixture.settle();
      fixture.add(zone);
      fixture.settle();

      assertThat(fixture.spreadOf(fixture::leads)).as("leaderships").isLessThanOrEqualTo(1);
    }
  }

  @Test
  void aRepairPrefersABrokerThatIsAPartnerAlready() {
    PlannerFixture fixture = new PlannerFixture(12, 64);

    fixture.lose(fixture.disk(0));
    fixture.settle();

    assertThat(fixture.map.serving().stream().map(Broker::disk).mapToLong(fixture::partners))
        .allMatch(partners -> partners <= 7);
  }

  @Test
  void repairsComeFirstAndOnlyAFewAtOnce() {
    PlannerFixture fixture = new PlannerFixture(3, 64);
    DiskId lost = fixture.disk(0);
    fixture.lose(lost);
    fixture.add();
    fixture.add();

    List<ReplicaMove> moves = fixture.plan();

    assertThat(moves)
        .hasSizeBetween(1, 2 * ReplicaPlanner.MAX_CONCURRENT_REPAIRS)
        .allMatch(move -> move.out().equals(List.of(lost)));
    assertThat(fixture.plan()).isEqualTo(moves);
  }

  @Test
  void nothingIsBalancedWhileAGroupLacksAMajority() {
    PlannerFixture fixture = new PlannerFixture(12, 64);
    fixture.down.addAll(fixture.map.ring().vnodes().getFirst().replicas().subList(0, 2));
    fixture.add();

    assertThat(fixture.plan()).isEmpty();
    fixture.down.clear();
    assertThat(fixture.plan()).isNotEmpty();
  }

  @Test
  void leadershipsArePassedOnOneAtATime() {
    PlannerFixture fixture = new PlannerFixture(3, 64);
    Map<VnodeId, ReplicaSet> replicaSets = fixture.map.replicaSets();
    replicaSets.replaceAll((group, replicaSet) -> replicaSet.ledBy(fixture.disk(0)));
    fixture.map = fixture.map.withReplicaSets(replicaSets);

    fixture.plan();

    assertThat(fixture.leads(fixture.disk(0))).isEqualTo(63);
  }

  @Test
  void aMoveToABrokerThatGoesDownIsCalledOff() {
    PlannerFixture fixture = new PlannerFixture(3, 64);
    DiskId newcomer = fixture.add();
    fixture.plan();

    fixture.down.add(newcomer);

    assertThat(fixture.plan()).isNotEmpty().allMatch(ReplicaMove::cancelled);
  }

  @Test
  void aRepairLeavesADegradedNewcomerOnlyForAFitOne() {
    PlannerFixture fixture = new PlannerFixture(3, 2);
    fixture.lose(fixture.disk(0));
    DiskId newcomer = fixture.add();
    fixture.plan();

    fixture.degraded.add(newcomer);
    assertThat(fixture.plan()).isNotEmpty().noneMatch(ReplicaMove::cancelled);

    fixture.add();
    assertThat(fixture.plan()).isNotEmpty().allMatch(ReplicaMove::cancelled);
  }

  @Test
  void aFullDiskTakesOnlyTheReplicasThatNoOtherCan() {
    PlannerFixture fixture = new PlannerFixture(3, 64);
    DiskId full = fixture.add();
    fixture.full.add(full);
    assertThat(fixture.settle()).isEmpty();

    fixture.lose(fixture.disk(0));
    fixture.add();
    fixture.settle();
    assertThat(fixture.vnodesOf(full)).isEmpty();

    fixture.lose(fixture.disk(0));
    fixture.settle();
    assertThat(fixture.vnodesOf(full)).hasSize(64);
  }

  @Test
  void aBrokerThatIsOnlyDownOrDegradedKeepsItsShareAndIsGivenNoMore() {
    PlannerFixture fixture = new PlannerFixture(6, 64);
    fixture.settle();
    ClusterMap before = fixture.map;
    fixture.down.add(fixture.disk(0));
    fixture.degraded.add(fixture.disk(3));
    fixture.degraded.add(fixture.add());

    fixture.settle();

    assertThat(fixture.map.replicaSets()).isEqualTo(before.replicaSets());
  }

  @Test
  void theRootHasFiveReplicasOnlyWhileFiveBrokersServe() {
    PlannerFixture fixture = new PlannerFixture(5, 4);
    DiskId lost = fixture.disk(2);

    fixture.lose(lost);
    fixture.settle();
    assertThat(fixture.map.root().disks()).hasSize(3).doesNotContain(lost);

    fixture.add();
    fixture.settle();
    assertThat(fixture.map.root().disks()).hasSize(5);
  }

  @Test
  void theRootGrowsByTwoAtOnceOrNotAtAll() {
    PlannerFixture fixture = new PlannerFixture("abc", 4);
    fixture.add(new Zone("a"));
    DiskId late = fixture.add(new Zone("b"));
    fixture.degraded.add(late);

    fixture.settle();
    assertThat(fixture.map.root().disks()).hasSize(3);

    fixture.degraded.remove(late);
    fixture.plan();
    assertThat(fixture.map.root().moved().disks()).hasSize(5);
  }

  @Test
  void aRootThatShrinksKeepsAReplicaInEachZone() {
    PlannerFixture fixture = new PlannerFixture("abcab", 4);

    fixture.lose(fixture.disk(0));
    fixture.plan();

    assertSpread(fixture, fixture.map.root().moved().disks());
  }

  @Test
  void aShrinkIsCalledOffIfThoseThatWouldRemainLoseTheirMajority() {
    PlannerFixture fixture = new PlannerFixture(5, 4);
    fixture.map = fixture.map.withDeparture(fixture.disk(4), Departure.DRAIN);
    fixture.plan();
    List<DiskId> kept = fixture.map.root().moved().disks();

    fixture.down.add(kept.get(0));
    assertThat(fixture.plan().getFirst().cancelled()).isFalse();
    fixture.down.add(kept.get(1));
    assertThat(fixture.plan().getFirst().cancelled()).isTrue();
  }

  @Test
  void aRootOfThreeThatIsYetToGrowIsRepairedInTheRightZone() {
    PlannerFixture fixture = new PlannerFixture("abc", 4);
    Stream.of("a", "b", "c").forEach(zone -> fixture.add(new Zone(zone)));

    fixture.lose(fixture.disk(2));
    fixture.plan();

    assertSpread(fixture, fixture.map.root().moved().disks());
  }

  private static void assertSpread(PlannerFixture fixture, List<DiskId> replicas) {
    assertThat(replicas).hasSize(3).map(fixture.map.zoneRule()::zoneOf).doesNotHaveDuplicates();
  }

  private static List<DiskId> preferredLeaders(PlannerFixture fixture) {
    return fixture.view(false).map().replicaSets().values().stream()
        .map(replicaSet -> replicaSet.disks().getFirst())
        .toList();
  }

  private static void assertEven(PlannerFixture fixture) {
    assertThat(fixture.spreadOf(disk -> fixture.vnodesOf(disk).size()))
        .as("replicas")
        .isLessThanOrEqualTo(1);
    assertThat(fixture.spreadOf(fixture::leads)).as("leaderships").isLessThanOrEqualTo(1);
  }
}
