package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.GivenUpHistory.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.records.Republisher;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.topic.OrphanedTail;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A recovery gives up a record, and a second one its resend. */
class ResendInAnotherTailTest {
  private final GivenUpHistory history = new GivenUpHistory(3);
  private final SimCluster cluster = history.cluster;

  ResendInAnotherTailTest() {
    history.createTopic();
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
  void aRepeatStoresNothingAgain() {
    orphan(1, "equal", "other", "equal");
    orphan(3, "equal", "equal");

    republish(tails());
    republish(tails());

    assertThat(records()).containsExactly("kept", "equal", "other", "equal", "equal");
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

  /** The holders of the first tail stay away, and new brokers take their places. */
  @Test
  void aTailThatIsListedOnlyAfterTheCommandStoresNothingAgain() {
    List<SimBroker> away = history.takeBack(() -> send(1, "resent"));
    away.forEach(each -> cluster.addBroker());
    cluster.runFor(Duration.ofMinutes(1));
    orphan(1, "resent");
    republish(history.tails());
    cluster
        .await(cluster.admin().listOrphans(TOPIC))
        .forEach(tail -> cluster.await(cluster.admin().discardOrphans(tail)));

    away.forEach(SimBroker::start);
    republish(history.tails());

    assertThat(records()).as("the copies").containsExactly("kept", "resent");
  }

  private void orphan(long sequence, String... values) {
    history.takeBack(() -> send(sequence, values));
    history.bringBackWitnesses();
  }

  private void send(long sequence, String... values) {
    Producer feed = cluster.client().producer(ProducerOptions.DEFAULT.named("feed", sequence));
    List.of(values).forEach(value -> cluster.await(feed.send(TOPIC, "a", value)));
  }

  private List<OrphanedTail> tails() {
    List<OrphanedTail> tails = history.tails();
    assertThat(tails).hasSize(2);
    return tails;
  }

  private Map<OrphanedTail, Set<Long>> plan(List<OrphanedTail> tails) {
    return cluster.await(cluster.admin().findResent(tails, false));
  }

  private void republish(List<OrphanedTail> tails) {
    new Republisher(cluster.client(), cluster::await).republish(tails, false);
  }

  private List<String> records() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}
