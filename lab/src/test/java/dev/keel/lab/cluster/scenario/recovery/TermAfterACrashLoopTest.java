package dev.keel.lab.cluster.scenario.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica starts again and again, while the one that survives is down. */
class TermAfterACrashLoopTest {
  private final DoomedVnode vnode = new DoomedVnode(1, 3);
  private final SimCluster cluster = vnode.cluster;

  @ParameterizedTest(name = "{0} starts")
  @ValueSource(ints = {3, 110})
  void aRecoveryRaisesTheTerm(int starts) {
    cluster.createTopic(DoomedVnode.TOPIC);
    cluster.runFor(Duration.ofSeconds(1));
    vnode.survivor.machine().kill();
    SimBroker looping = vnode.doomed.getFirst();
    for (int i = 0; i < starts; i++) {
      looping.machine().kill();

      looping.start();
      cluster.runFor(Duration.ofSeconds(4));
    }
    long before = termOfAJoin();

    vnode.doomed.forEach(broker -> broker.machine().wipe());
    cluster.brokers().forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(20));
    cluster.await(cluster.admin().recoverRoot(true));
    cluster.runFor(Duration.ofSeconds(20));
    vnode.recover();

    assertThat(termOfAJoin()).as("the term").isGreaterThan(before);
  }

  private long termOfAJoin() {
    var calls = cluster.client().groupCalls();
    var joined = calls.join(vnode.inside("billing"), List.of(DoomedVnode.TOPIC), Start.EARLIEST);
    return cluster.await(joined).token().term().value();
  }
}
