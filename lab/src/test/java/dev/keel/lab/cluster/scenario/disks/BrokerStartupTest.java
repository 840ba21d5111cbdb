package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.format.UnknownFormatException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What lets a broker start, what makes it start empty, and what stops it. */
class BrokerStartupTest {
  private static final Duration WHILE = Duration.ofSeconds(15);

  private final SimCluster cluster = new SimCluster(4, 5, StorageSettings.DEFAULT);
  private final Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
  private final SimBroker first = cluster.writerOf("arrivals");

  @BeforeEach
  void publish() {
    cluster.publish("arrivals", "a1");
    cluster.runFor(WHILE);
  }

  @Test
  void afterAPowerCutOfEveryBrokerOneThatNeverReturnsIsGivenUpWithNoLoss() {
    cluster.publish("arrivals", "a2");
    cluster.brokers().forEach(broker -> broker.machine().cutPower());

    cluster.othersThan(first).forEach(SimBroker::start);
    cluster.runFor(WHILE);
    cluster.giveUp(first);

    cluster.publish("arrivals", "a3");
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2", "a3");
    assertThat(cluster.brokers()).allMatch(broker -> broker.timesQuarantined() == 0);
  }

  @Test
  void wipedBrokersCountTowardsTheMajorityThatAStartAsks() {
    RawClient peer = RawClient.posingAsBroker(cluster);
    var fence = new DataRequest.Fence(segment);
    List<SimBroker> wiped = cluster.othersThan(first).subList(0, 2);
    cluster.brokers().forEach(broker -> broker.machine().kill());
    wiped.forEach(broker -> broker.machine().wipe());

    first.start();
    wiped.forEach(SimBroker::start);

    assertThat(cluster.awaitAnswer(() -> peer.send(first, fence), any -> true)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "checkpoint", "identity"})
  void aDamagedFileIsQuarantinedAndTheBrokerJoinsAgain(String kind) {
    DiskId old = diskOf(cluster.await(cluster.admin().view()));
    String file = damage(first, kind);

    first.start();

    assertThat(first.machine().disk().list()).contains("aside-1." + file);
    cluster.awaitStatus(status -> !diskOf(status.view()).equals(old));
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void anIdentityFileCorruptedUnderARunningBrokerIsRepairedBeforeItIsNeeded() {
    first.machine().drive().flipBit("identity", 10);
    cluster.runFor(WHILE);

    first.restart();

    assertThat(first.timesQuarantined()).isZero();
  }

  @Test
  void damageToWhatItSawOfOthersCostsABrokerNothing() {
    damage(first, "marks");

    first.start();
    cluster.runFor(WHILE);

    assertThat(first.timesQuarantined()).isZero();
  }

  @Test
  void aFileOfAnotherVersionRefusesTheStartAndNothingIsMoved() {
    first.machine().kill();
    String journal = fileOf(first, "journal");
    try (DiskFile file = first.machine().disk().open(journal)) {
      ByteBuffer header = ByteBuffer.allocate(FileKind.HEADER_BYTES);
      file.read(0, header);
      header.putInt(Integer.BYTES, 99);
      var checksum = new CRC32C();
      checksum.update(header.array(), 0, FileKind.HEADER_BYTES - Integer.BYTES);
      file.write(
          0,
          header.putInt(FileKind.HEADER_BYTES - Integer.BYTES, (int) checksum.getValue()).rewind());
    }
    List<String> files = first.machine().disk().list();

    assertThatThrownBy(first::start).isInstanceOf(UnknownFormatException.class);
    assertThat(first.machine().disk().list()).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "checkpoint", "identity"})
  void aFileThatCannotBeReadRefusesTheStartAndNothingIsMoved(String kind) {
    first.machine().kill();
    first.machine().drive().failReads(fileOf(first, kind));
    List<String> files = first.machine().disk().list();

    assertThatThrownBy(first::start).isInstanceOf(UncheckedIOException.class);
    assertThat(first.machine().disk().list()).isEqualTo(files);
  }

  @Test
  void gossipGivesEveryBrokerAWritersFlushWatermark() {
    var before = first.machine().drive().copy();
    cluster.await(new RawClient(cluster).produce(segment, 0, 1, "a2"));
    cluster.runFor(Duration.ofSeconds(3));

    first.machine().drive().restore(before);

    assertThat(cluster.othersThan(first)).allMatch(first::wouldBeQuarantinedBy);
  }

  @Test
  void anIdleClusterStopsWritingWatermarks() {
    cluster.runFor(Duration.ofMinutes(3));
    Disk disk = first.machine().disk();
    disk.delete("marks-a");
    disk.delete("marks-b");

    cluster.runFor(Duration.ofMinutes(1));

    assertThat(disk.list()).noneMatch(file -> file.startsWith("marks"));
  }

  private static String damage(SimBroker broker, String kind) {
    broker.machine().kill();
    String file = fileOf(broker, kind);
    broker.machine().drive().flipBit(file, 10);
    return file;
  }

  private static String fileOf(SimBroker broker, String kind) {
    return broker.machine().disk().list().stream()
        .filter(file -> file.startsWith(kind))
        .findFirst()
        .orElseThrow();
  }

  private DiskId diskOf(ClusterView view) {
    return view.map().roster().stream()
        .filter(entry -> entry.id().equals(first.id()))
        .findFirst()
        .orElseThrow()
        .disk();
  }
}
