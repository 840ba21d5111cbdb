package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.Mark;
import dev.keel.simulator.Drive;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LostJournalTailTest {
  private final SimCluster cluster = new SimCluster(3, 3, StorageSettings.DEFAULT);

  @Test
  @Reaches(Mark.START_FINDS_ITS_DISK_DAMAGED)
  void anAcknowledgedRecordSurvivesATruncatedJournalWhileItsOtherCopyIsAway() {
    cluster.createTopic("arrivals");
    SimBroker writer = cluster.writerOf("arrivals");
    SimBroker damaged = cluster.othersThan(writer).getFirst();
    SimBroker behind = cluster.othersThan(writer).getLast();
    Drive drive = damaged.machine().drive();
    behind.machine().kill();
    cluster.publish("arrivals", "a1");
    cluster.runFor(Duration.ofSeconds(3));
    String journal = FileKind.JOURNAL.fileName(0);
    long before = drive.filledBytesOf(journal);
    cluster.publish("arrivals", "a2");
    writer.machine().kill();
    damaged.machine().kill();

    drive.truncate(journal, before);
    damaged.start();
    behind.start();
    cluster.runFor(Duration.ofSeconds(8));
    writer.start();

    cluster.awaitStatus(status -> status.underReplicated() == 0);
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2");
    assertThat(damaged.timesQuarantined()).isOne();
  }
}
