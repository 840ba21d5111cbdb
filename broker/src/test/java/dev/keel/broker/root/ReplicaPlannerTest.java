package dev.keel.broker.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlannerTest {
  @ParameterizedTest
  @CsvSource({"3,64", "4,64", "5,4", "6,64", "7,64", "12,64", "50,256", "400,256"})
  void aNewClusterNeedsNoMove(int brokers, int vnodes) {
    PlannerFixture board = new PlannerFixture(brokers, vnodes);

    assertThat(board.settle()).isEmpty();
    assertEven(board);
  }

  @ParameterizedTest
  @CsvSource({"3,64", "5,64", "12,64", "50,256", "400,256"})
  void aNewDiskTakesThePlaceOfAWipedOneAndNothingElseMoves(int brokers, int vnodes) {
    PlannerFixture board = new PlannerFixture(brokers, vnodes);
    board.settle();
    DiskId wiped = board.disk(1);
    int held = board.vnodesOf(wiped).size();

    board.lose(wiped);
    board.add();

    assertThat(board.settle()).hasSize(held).allMatch(move -> wiped.equals(move.out()));
    assertEven(board);
  }

  @ParameterizedTest
  @CsvSource({"3,64,1", "3,64,9", "6,64,6", "50,256,5", "400,256,40"})
  void addedBrokersGetTheirShareAndNoReplicaMovesTwice(int brokers, int vnodes, int added) {
    PlannerFixture board = new PlannerFixture(brokers, vnodes);
    List<DiskId> newcomers = Stream.generate(board::add).limit(added).toList();

    List<ReplicaMove> moves = board.settle();

    assertEven(board);
    assertThat(moves)
        .hasSize(newcomers.stream().mapToInt(disk -> board.vnodesOf(disk).size()).sum());
  }

  @ParameterizedTest
  @CsvSource({"4,64", "12,64", "50,256", "400,256"})
  void sharesStayEvenThroughLossesAndAdditions(int brokers, int vnodes) {
    PlannerFixture board = new PlannerFixture(brokers, vnodes);
    Random random = new Random(1);
    for (int turn = 0; turn < 20; turn++) {
      board.lose(board.disk(random.nextInt(brokers)));
      board.settle();
      assertEven(board);
      board.add();
      board.settle();
      assertEven(board);
    }
  }

  @Test
  void aRepairPrefersABrokerThatIsAPartnerAlready() {
    PlannerFixture board = new PlannerFixture(12, 64);

    board.lose(board.disk(0));
    board.settle();

    assertThat(board.map.serving().stream().map(Broker::disk).mapToLong(board::partners))
        .allMatch(partners -> partners <= 7);
  }

  @Test
  void repairsComeFirstAndOnlyAFewAtOnce() {
    PlannerFixture board = new PlannerFixture(3, 64);
    DiskId lost = board.disk(0);
    board.lose(lost);
    board.add();
    board.add();

    List<ReplicaMove> moves = board.plan();

    assertThat(moves)
        .hasSizeBetween(1, 2 * ReplicaPlanner.MAX_CONCURRENT_REPAIRS)
        .allMatch(move -> lost.equals(move.out()));
    assertThat(board.plan()).isEqualTo(moves);
  }

  @Test
  void leadershipsArePassedOnOneAtATime() {
    PlannerFixture board = new PlannerFixture(3, 64);
    Map<VnodeId, ReplicaSet> replicaSets = board.map.replicaSets();
    replicaSets.replaceAll((group, replicaSet) -> replicaSet.ledBy(board.disk(0)));
    board.map = board.map.withReplicaSets(replicaSets);

    board.plan();

    assertThat(board.leads(board.disk(0))).isEqualTo(63);
  }

  @Test
  void aMoveToABrokerThatGoesDownIsCalledOff() {
    PlannerFixture board = new PlannerFixture(3, 64);
    DiskId newcomer = board.add();
    board.plan();

    board.down.add(newcomer);

    assertThat(board.plan()).isNotEmpty().allMatch(ReplicaMove::cancelled);
  }

  @Test
  void aRepairLeavesALimpingNewcomerOnlyForAFitOne() {
    PlannerFixture board = new PlannerFixture(3, 2);
    board.lose(board.disk(0));
    DiskId newcomer = board.add();
    board.plan();

    board.limping.add(newcomer);
    assertThat(board.plan()).isNotEmpty().noneMatch(ReplicaMove::cancelled);

    board.add();
    assertThat(board.plan()).isNotEmpty().allMatch(ReplicaMove::cancelled);
  }

  @Test
  void aFullDiskTakesOnlyTheReplicasThatNoOtherCan() {
    PlannerFixture board = new PlannerFixture(3, 64);
    DiskId full = board.add();
    board.full.add(full);
    assertThat(board.settle()).isEmpty();

    board.lose(board.disk(0));
    board.add();
    board.settle();
    assertThat(board.vnodesOf(full)).isEmpty();

    board.lose(board.disk(0));
    board.settle();
    assertThat(board.vnodesOf(full)).hasSize(64);
  }

  @Test
  void aBrokerThatIsOnlyDownOrLimpingKeepsItsShareAndIsGivenNoMore() {
    PlannerFixture board = new PlannerFixture(6, 64);
    board.settle();
    ClusterMap before = board.map;
    board.down.add(board.disk(0));
    board.limping.add(board.disk(3));
    board.limping.add(board.add());

    board.settle();

    assertThat(board.map.replicaSets()).isEqualTo(before.replicaSets());
  }

  @Test
  void theRootHasFiveReplicasOnlyWhileFiveBrokersServe() {
    PlannerFixture board = new PlannerFixture(5, 4);
    DiskId lost = board.disk(2);

    board.lose(lost);
    board.settle();
    assertThat(board.map.root().disks()).hasSize(3).doesNotContain(lost);

    board.add();
    board.settle();
    assertThat(board.map.root().disks()).hasSize(5);
  }

  private static void assertEven(PlannerFixture board) {
    assertThat(board.spreadOf(disk -> board.vnodesOf(disk).size()))
        .as("replicas")
        .isLessThanOrEqualTo(1);
    assertThat(board.spreadOf(board::leads)).as("leaderships").isLessThanOrEqualTo(1);
  }
}
