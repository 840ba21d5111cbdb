package dev.keel.broker.liveness.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HealthMonitorTest {
  private final World world = new World(1);
  private final Machine machine = world.addMachine("broker");
  private final List<BrokerCondition> announced = new ArrayList<>();
  private final HealthMonitor monitor =
      new HealthMonitor(
          machine.start().newLoop("health"),
          new DiskId(1),
          BrokerCondition.HEALTHY,
          announced::add);

  @Test
  void itAnnouncesNoStallToABrokerThatIsStillBeingBuilt() {
    stallAgainAndAgain();
    assertThat(announced).isEmpty();

    monitor.start();

    stallAgainAndAgain();
    assertThat(announced).isNotEmpty();
  }

  private void stallAgainAndAgain() {
    for (int i = 0; i < 5; i++) {
      world.runFor(Duration.ofMillis(50));
      machine.pause();
      world.runFor(Duration.ofMillis(600));
      machine.resume();
    }
  }
}
