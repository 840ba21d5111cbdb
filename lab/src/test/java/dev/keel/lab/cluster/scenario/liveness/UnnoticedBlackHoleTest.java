package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Machine;
import dev.keel.simulator.testing.ExpectedToFail;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulated hosts do not limit their TCP segments, like those without Netty's native transport. */
class UnnoticedBlackHoleTest {
  private final SimCluster cluster = new SimCluster(4, 3, StorageSettings.DEFAULT);

  @ExpectedToFail(
      bug = 299,
      with = "the large record",
      cases = {2, 3})
  @ParameterizedTest(name = "packets of over {0} bytes, from brokers too: {1}")
  @CsvSource({"1400, true", "4000, true", "1400, false"})
  void aLargeRecordGetsPastAHoleAtItsWriter(int bytes, boolean fromBrokersToo) {
    cluster.createTopic("arrivals");
    SimClient client = cluster.newClient();
    Producer producer = client.keel().producer();
    cluster.await(producer.send("arrivals", "a", "small"));
    SimBroker writer = cluster.writerOf("arrivals");
    Machine victim = writer.machine();

    cluster.world().dropPacketsOver(bytes, client.machine(), victim);
    if (fromBrokersToo) {
      for (SimBroker other : cluster.othersThan(writer)) {
        cluster.world().dropPacketsOver(bytes, other.machine(), victim);
      }
    }
    var send = producer.send("arrivals", "a", Incompressible.text(20_000));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(send).as("the large record").isCompleted();
  }
}
