package dev.keel.lab.cluster.scenario.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.ProducerOptions;
import dev.keel.client.Receipt;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.runtime.Plane;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Tokens that may produce to one topic cannot have each other's records dropped. */
class ProducerOwnershipTest {
  private static final String TOPIC = "arrivals";
  private static final String RIGHT = "produce:topic:arrivals";
  private static final String ADMIN = "admin:topic:arrivals";
  private static final String REPUBLISHER = ProducerId.REPUBLISHER + "7-0";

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

  @Test
  void andAfterTheClusterHasTurnedTokensOn() {
    List<AccessSecret> bootstrap = List.of(cluster.bootstrapToken());
    restartWith(List.of());
    sendAsBerth7(secured.clientWith(null), "real");
    restartWith(bootstrap);
    var first =
        new AccessPolicy("feed", List.of(AccessRule.parse(RIGHT)), AccessPolicy.NO_QUOTA, "(none)");

    sendAsBerth7(secured.clientWith(cluster.await(secured.tokens().create(first))), "real");

    assertThat(stored()).containsExactly("real");
  }

  private void restartWith(List<AccessSecret> bootstrap) {
    cluster.brokers().forEach(broker -> broker.machine().kill());
    cluster.brokers().forEach(broker -> broker.useBootstrapTokens(bootstrap));
    cluster.brokers().forEach(SimBroker::start);
    cluster.runFor(SecuredCluster.SPREAD);
  }

  @Test
  void administratorsShareTheNamesUnderWhichTheyRepublish() {
    cluster.await(republish(secured.create("ann", RIGHT, ADMIN), "bill"));
    cluster.await(republish(secured.create("bob", RIGHT, ADMIN), "bill"));
    cluster.await(cluster.admin().split(TOPIC, Bytes.utf8("a")));
    cluster.await(republish(secured.create("cy", RIGHT, ADMIN), "bill"));

    assertThat(stored()).containsExactly("bill");
  }

  @Test
  void nobodyElseMayUseThose() {
    String secret = secured.create("attacker", RIGHT);
    cluster.publish(TOPIC, "opening");
    cluster.runFor(SecuredCluster.SPREAD);
    ProducerId name = ProducerId.named(REPUBLISHER);
    var toWriter = new TokenConnection(cluster, cluster.writerOf(TOPIC), Plane.CLIENTS, secret);

    assertThatThrownBy(() -> cluster.await(republish(secret, "forged")))
        .hasMessageContaining("lacks the right admin");
    assertThat(toWriter.call(batchOf(name, "forged"))).isEqualTo(ErrorCode.FORBIDDEN);
    // A gateway applies its caller's owner itself.
    assertThat(name.ownedBy("attacker").isRepublisher()).isFalse();
  }

  private CompletableFuture<Receipt> republish(String secret, String value) {
    return secured
        .clientWith(secret)
        .producer(ProducerOptions.DEFAULT.named(REPUBLISHER, 0))
        .send(TOPIC, "a", value);
  }

  private void sendAsBerth7(InternalClient client, String value) {
    cluster.await(
        client.producer(ProducerOptions.DEFAULT.named("berth-7", 0)).send(TOPIC, "a", value));
  }

  private void sendWithId7(String secret, String value) {
    cluster.runFor(SecuredCluster.SPREAD);
    new TokenConnection(cluster, cluster.writerOf(TOPIC), Plane.CLIENTS, secret)
        .ask(batchOf(new ProducerId(7), value));
  }

  private Produce batchOf(ProducerId producer, String value) {
    RecordPacker packer = new RecordPacker(0);
    packer.add(NewRecord.of("a", value));
    return new Produce(segment.id(), producer, 0, new long[] {1}, packer.finish());
  }

  private List<String> stored() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}
