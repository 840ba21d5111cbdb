package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Page;
import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A follower acknowledges records while the other is cut off, and is restored from before them. The
 * writer, which alone knows, is down. So the two followers wait, and seal the segment short only if
 * an operator gives the writer up.
 */
class LateRollbackTest {
  private static final Duration WHILE = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(3, 3, StorageSettings.DEFAULT);
  private final SimBroker writer;
  private final Page kept;
  private final Page seen;

  LateRollbackTest() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    kept = readAll();
    writer = cluster.writerOf("arrivals");
    SimBroker follower = cluster.othersThan(writer).getFirst();
    SimBroker bystander = cluster.othersThan(writer).getLast();
    cluster.isolate(bystander);
    cluster.runFor(WHILE);
    Drive.Copy backup = follower.machine().drive().copy();
    cluster.publish("arrivals", "a2", "a3");
    seen = readAll();

    writer.machine().kill();
    follower.machine().drive().restore(backup);
    cluster.world().heal();
    follower.start();
  }

  @Test
  void aReaderThatHadThoseRecordsIsToldAndSkipsNoLaterOne() {
    giveUpAndGoOn();

    Reader reader = cluster.await(cluster.client().read("arrivals", Start.from(seen.cursor())));
    assertThat(cluster.awaitFailure(reader.poll(100, WHILE)).code())
        .isEqualTo(ErrorCode.POSSIBLE_GAP);
    cluster.acceptPossibleGaps();
    assertThat(cluster.readValues("arrivals", Start.from(seen.cursor())))
        .containsExactly("a4", "a5", "a6");
  }

  @Test
  void aReaderThatHadNoneOfThemIsNotStopped() {
    giveUpAndGoOn();

    assertThat(cluster.readValues("arrivals", Start.from(kept.cursor())))
        .containsExactly("a4", "a5", "a6");
  }

  @Test
  void noLaterRecordHasTheirIds() {
    giveUpAndGoOn();
    List<ReadRecord> now = readAll().records();

    assertThat(now.subList(now.size() - 3, now.size()))
        .extracting(ReadRecord::id)
        .doesNotContainAnyElementsOf(seen.records().stream().map(ReadRecord::id).toList());
  }

  @Test
  void theLogKeepsThoseRecords() {
    var early = cluster.client().producer().send("arrivals", "a", "too early");
    assertThat(cluster.awaitFailure(early).outcome()).isEqualTo(Outcome.REFUSED);

    writer.start();
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    cluster.publish("arrivals", "a4", "a5", "a6");

    assertThat(cluster.readValues("arrivals", Start.EARLIEST))
        .as("all that was acknowledged")
        .containsExactly("a1", "a2", "a3", "a4", "a5", "a6");
  }

  private void giveUpAndGoOn() {
    cluster.giveUp(writer);
    cluster.awaitStatus(ClusterStatus::isServing);
    cluster.publish("arrivals", "a4", "a5", "a6");
  }

  private Page readAll() {
    Reader reader = cluster.await(cluster.newClient().keel().read("arrivals", Start.EARLIEST));
    cluster.runFor(Duration.ofSeconds(1));
    return cluster.await(reader.poll(100, WHILE));
  }
}
