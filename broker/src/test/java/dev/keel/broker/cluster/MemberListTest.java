package dev.keel.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.cluster.MemberState.Health;
import dev.keel.protocol.cluster.Tenure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemberListTest {
  private static final MemberState OTHER = alive(2);

  private final MemberList members = new MemberList(alive(1));

  private static MemberState alive(long disk) {
    var broker = new Broker(new BrokerId("b" + disk), new DiskId(disk), new Address("h", 1));
    return new MemberState(
        broker, new Boot(1), null, 1, Health.ALIVE, false, BrokerCondition.HEALTHY, Tenure.FIRST);
  }

  private void endRounds(int rounds) {
    IntStream.range(0, rounds).forEach(round -> members.endRound());
  }

  @Test
  void gossipOfADeathIsOnlyASuspicionUntilItHasGoneUnrefuted() {
    members.hear(OTHER);
    members.hear(OTHER.with(Health.DEAD));
    assertThat(members.of(OTHER.disk())).isEqualTo(OTHER.with(Health.SUSPECT));

    endRounds(10);

    assertThat(members.of(OTHER.disk())).isEqualTo(OTHER.with(Health.DEAD));
  }

  @Test
  void theLongDeadAreForgottenAndGossipDoesNotBringThemBack() {
    members.hear(OTHER.with(Health.SUSPECT));
    endRounds(20_000);
    members.forgetTheLongDead();
    members.hear(OTHER.with(Health.DEAD));

    assertThat(members.all()).containsExactly(members.self());
  }

  @Test
  void lateNewsOfAReplacedDiskDoesNotHideItsSuccessorForGood() {
    MemberState replaced = alive(2);
    var onNewDisk = new Broker(replaced.broker().id(), new DiskId(3), replaced.address());
    var successor =
        new MemberState(
            onNewDisk,
            new Boot(1),
            null,
            1,
            Health.ALIVE,
            false,
            BrokerCondition.HEALTHY,
            Tenure.FIRST);
    members.hear(successor);

    members.hear(replaced);
    members.hear(replaced.with(Health.SUSPECT));
    IntStream.range(0, 20).forEach(round -> members.endRound());

    assertThat(members.lastAliveAs(onNewDisk.id())).isEqualTo(successor);
  }
}
