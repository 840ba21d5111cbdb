package dev.keel.lab.cluster.scenario.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.runtime.Plane;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tokens that may produce to one topic cannot have each other's records dropped. */
class ProducerOwnershipTest {
  private static final String TOPIC = "arrivals";
  private static final String RIGHT = "produce:topic:arrivals";

  private final SecuredCluster secured = new SecuredCluster(3);
  private final SimCluster cluster = secured.cluster;
  private final Segment segment = cluster.createTopic(TOPIC).ranges().getFirst();

  @Test
  void anothersNameDropsNoneOfItsRecords() {
    sendAsBerth7(secured.clientWith(secured.create("attacker", RIGHT)), "forged");

    sendAsBerth7(secured.clientWith(secured.create("victim", RIGHT)), "real");

    assertThat(stored()).containsExactly("forged", "real");
  }

  @Test
  void anothersIdDropsNoneOfItsRecords() {
    cluster.publish(TOPIC, "opening");

    sendWithId7(secured.create("attacker", RIGHT), "forged");
    sendWithId7(secured.create("victim", RIGHT), "real");

    assertThat(stored()).containsExactly("opening", "forged", "real");
  }

  @Test
  void aResendIsDroppedAfterItsOwnerHasChangedTokens() {
    sendAsBerth7(secured.clientWith(secured.create("feed", RIGHT)), "real");
    cluster.await(cluster.admin().split(TOPIC, Bytes.utf8("a")));
    var successor =
        new AccessPolicy("feed-2", List.of(AccessRule.parse(RIGHT)), AccessPolicy.NO_QUOTA, "feed");

    sendAsBerth7(secured.clientWith(cluster.await(secured.tokens().create(successor))), "real");

    assertThat(stored()).containsExactly("real");
  }

  private void sendAsBerth7(InternalClient client, String value) {
    cluster.await(
        client.producer(ProducerOptions.DEFAULT.named("berth-7", 0)).send(TOPIC, "a", value));
  }

  private void sendWithId7(String secret, String value) {
    cluster.runFor(SecuredCluster.SPREAD);
    RecordPacker packer = new RecordPacker(0);
    packer.add(NewRecord.of("a", value));
    new TokenConnection(cluster, cluster.writerOf(TOPIC), Plane.CLIENTS, secret)
        .ask(new Produce(segment.id(), new ProducerId(7), 0, new long[] {1}, packer.finish()));
  }

  private List<String> stored() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}
