package dev.keel.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker calls each peer on two connections: gossip by address, and Raft by disk. */
class PoolSlownessTest {
  private final World world = new World(1);
  private final List<MembershipNode> nodes = MembershipCluster.form(world, "b", 5);
  private final MembershipNode.Running observer = nodes.getFirst().running();
  private final ConnectionPool pool = observer.membership().connections();
  private int mostDoublings;

  @BeforeEach
  void watchEveryPeer() {
    observer
        .loop()
        .execute(
            () -> {
              nodes.subList(1, 5).forEach(peer -> pool.watch(peer.disk()));
              observer
                  .loop()
                  .every(
                      Duration.ofMillis(50),
                      () -> mostDoublings = Math.max(mostDoublings, pool.timeoutDoublings()));
            });
    world.runFor(Duration.ofSeconds(1));
  }

  @Test
  void oneLateBrokerDoesNotDoubleTheTimeoutsOfTheOthers() {
    keepPausing(nodes.subList(1, 2));

    assertThat(mostDoublings).isZero();
  }

  @Test
  void twoLateBrokersDoubleThemUntilTheyArePromptAgain() {
    keepPausing(nodes.subList(1, 3));
    world.runFor(Duration.ofSeconds(5));

    assertThat(mostDoublings).isPositive();
    assertThat(pool.timeoutDoublings()).isZero();
  }

  private void keepPausing(List<MembershipNode> late) {
    for (int i = 0; i < 10; i++) {
      late.forEach(node -> node.machine.pause());
      world.runFor(Duration.ofSeconds(1));
      late.forEach(node -> node.machine.resume());
      world.runFor(Duration.ofMillis(200));
    }
  }
}
