package dev.keel.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.Condition;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Rumor;
import dev.keel.protocol.cluster.Rumor.Health;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BeliefsTest {
  private static final Rumor OTHER = alive(2);

  private final Beliefs beliefs = new Beliefs(alive(1));

  private static Rumor alive(long disk) {
    var broker = new Broker(new BrokerId("b" + disk), new DiskId(disk), new Address("h", 1));
    return new Rumor(broker, new Boot(1), null, 1, Health.ALIVE, false, Condition.FINE);
  }

  private void endRounds(int rounds) {
    IntStream.range(0, rounds).forEach(round -> beliefs.endRound());
  }

  @Test
  void wordOfADeathIsOnlyASuspicionUntilItHasGoneUnrefuted() {
    beliefs.hear(OTHER);
    beliefs.hear(OTHER.with(Health.DEAD));
    assertThat(beliefs.of(OTHER.disk())).isEqualTo(OTHER.with(Health.SUSPECT));

    endRounds(10);

    assertThat(beliefs.of(OTHER.disk())).isEqualTo(OTHER.with(Health.DEAD));
  }

  @Test
  void theLongDeadAreForgottenAndHearsayDoesNotBringThemBack() {
    beliefs.hear(OTHER.with(Health.SUSPECT));
    endRounds(20_000);
    beliefs.forgetTheLongDead();
    beliefs.hear(OTHER.with(Health.DEAD));

    assertThat(beliefs.all()).containsExactly(beliefs.self());
  }
}
