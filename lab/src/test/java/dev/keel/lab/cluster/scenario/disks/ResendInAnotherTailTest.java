package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.scenario.disks.LateRollback.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.simulator.testing.ExpectedToFail;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A late rollback takes back a record, and a second one takes back its resend. */
class ResendInAnotherTailTest {
  private final LateRollback rollback = new LateRollback(3);
  private final SimCluster cluster = rollback.cluster;

  ResendInAnotherTailTest() {
    cluster.createTopic(TOPIC);
    send(0, "kept");
  }

  @Test
  void theRecordIsStoredOnce() {
    orphan(1, "first", "resent");
    orphan(2, "resent", "last");

    republish(tails());

    assertThat(records()).containsExactly("kept", "first", "resent", "last");
  }

  @Test
  void inWhateverOrderTheTailsAreNamed() {
    orphan(1, "first", "resent");
    orphan(2, "resent", "last");

    assertThat(plan(tails().reversed())).isEqualTo(plan(tails()));
  }

  @Test
  void neitherTailIsRepublishedAlone() {
    orphan(1, "resent");
    orphan(1, "resent");

    for (OrphanedTail tail : tails()) {
      assertThat(cluster.awaitFailure(cluster.admin().findResent(tail, false)).message())
          .contains("name it too");
      assertThat(cluster.await(cluster.admin().findResent(tail, true))).isEmpty();
    }
  }

  @Test
  void anEqualRecordOfAnotherNumberIsNoResend() {
    orphan(1, "equal", "equal");
    orphan(2, "equal", "equal");

    republish(tails());

    assertThat(records()).containsExactly("kept", "equal", "equal", "equal");
  }

  @Test
  void aResendThatIsAlsoInTheTopicCountsOnce() {
    orphan(1, "equal", "equal");
    orphan(2, "equal");
    send(2, "equal");

    republish(tails());

    assertThat(records()).containsExactly("kept", "equal", "equal");
  }

  @Test
  void tailsThatShareNothingAreRepublishedOneByOne() {
    orphan(1, "first");
    orphan(2, "last");

    tails().forEach(tail -> republish(List.of(tail)));

    assertThat(records()).containsExactly("kept", "first", "last");
  }

  /** The holder of the first tail stays away, and a new broker is the second rollback's witness. */
  @Test
  @ExpectedToFail(bug = 320, with = "the copies")
  void aTailThatIsListedOnlyAfterTheCommandStoresNothingAgain() {
    rollback.takeBack(() -> send(1, "resent"));
    SimBroker newcomer = cluster.addBroker();
    cluster.runFor(Duration.ofMinutes(1));
    rollback.takeBack(newcomer, () -> send(1, "resent"));
    newcomer.start();
    OrphanedTail second = rollback.awaitTail();
    cluster.runFor(Duration.ofMinutes(1));
    republish(List.of(second));
    cluster.await(cluster.admin().discardOrphans(second));

    rollback.witness.start();
    republish(List.of(rollback.awaitTail()));

    assertThat(records()).as("the copies").containsExactly("kept", "resent");
  }

  private void orphan(long sequence, String... values) {
    rollback.takeBackAndCatch(() -> send(sequence, values), () -> {});
    rollback.awaitRepair();
  }

  private void send(long sequence, String... values) {
    Producer feed = cluster.client().producer(ProducerOptions.DEFAULT.named("feed", sequence));
    List.of(values).forEach(value -> cluster.await(feed.send(TOPIC, "a", value)));
  }

  private List<OrphanedTail> tails() {
    List<OrphanedTail> tails = cluster.await(cluster.admin().listOrphans(TOPIC));
    assertThat(tails).hasSize(2);
    return tails.stream().sorted(Comparator.comparingLong(OrphanedTail::from)).toList();
  }

  private Map<OrphanedTail, Set<Long>> plan(List<OrphanedTail> tails) {
    return cluster.await(cluster.admin().findResent(tails, false));
  }

  /** As the command does. */
  private void republish(List<OrphanedTail> tails) {
    Map<OrphanedTail, Set<Long>> resent = plan(tails);
    for (OrphanedTail tail : tails) {
      List<String> values =
          IntStream.range(0, (int) tail.records())
              .filter(i -> !resent.getOrDefault(tail, Set.of()).contains(tail.from() + i))
              .mapToObj(rollback.recordsOf(tail)::get)
              .toList();
      values.forEach(value -> cluster.publish(TOPIC, value));
    }
  }

  private List<String> records() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}
