package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.simulator.Drive;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScrubTest {
  private static final SegmentId FIRST = segment(1, 0);
  private static final List<SegmentId> SIX =
      LongStream.range(0, 6).mapToObj(number -> segment(1, number)).toList();
  private static final Bytes SNAPSHOT = Bytes.utf8("a snapshot that only the journal holds");

  enum Harm {
    FLIP,
    TRUNCATE,
    DELETE;

    void befall(StorageFixture rig, String file, long offset) {
      switch (this) {
        case FLIP -> rig.machine.drive().flipBit(file, offset);
        case TRUNCATE -> rig.machine.drive().truncate(file, offset);
        case DELETE -> rig.lose(file);
      }
    }
  }

  private final StorageFixture rig = new StorageFixture(1).start();

  /** The file has a header, twelve blocks, three pages and a root. */
  @ParameterizedTest
  @EnumSource(Harm.class)
  void harmAnywhereInASortedFileIsFoundAndNeverServedAndGoneOnceMended(Harm harm) {
    rig.fill(SIX, 4, 200);
    rig.idle();
    Map<SegmentId, List<Batch>> written = new LinkedHashMap<>();
    SIX.forEach(segment -> written.put(segment, rig.readOn(segment, 0)));
    String file = rig.files(FileKind.SORTED).getFirst();
    Drive.Copy sound = rig.machine.drive().copy();
    long size = harm == Harm.DELETE ? 1 : rig.machine.drive().sizeOf(file);

    for (long offset = 0; offset < size; offset += 7) {
      rig.machine.drive().restore(sound);
      harm.befall(rig, file, offset);
      rig.start().idle();
      assertThat(SIX).as("damage at %d", offset).anyMatch(rig::isDamaged);
      rig.assertMends(file, written);
    }
  }

  @Test
  void aBrokerThatRestartsLongBeforeAPassEndsStillComesToEveryFile() {
    List<SegmentId> segments = LongStream.range(0, 20).mapToObj(n -> segment(1, n)).toList();
    segments.forEach(segment -> rig.fill(List.of(segment), 1, 20_000));
    rig.idle();
    rig.machine.kill();
    rig.files(FileKind.SORTED).forEach(file -> rig.machine.drive().flipBit(file, 100));
    Duration brief = Duration.ofMillis(100);

    rig.start().world.runFor(brief);
    long foundAtFirst = segments.stream().filter(rig::isDamaged).count();
    for (int life = 0; life < 50; life++) {
      rig.cutPowerAndRestart();
      rig.world.runFor(brief);
    }

    assertThat(foundAtFirst).as("what the scrub's pace allows").isBetween(1L, 7L);
    assertThat(segments).allMatch(rig::isDamaged);
  }

  @ParameterizedTest
  @EnumSource(Harm.class)
  void harmToTheJournalIsMendedFromMemoryBeforeARestartMeetsIt(Harm harm) {
    List<Batch> batches = writeLedgerAndRecords();

    for (int round = 0; round < (harm == Harm.DELETE ? 1 : 30); round++) {
      String file = rig.files(FileKind.JOURNAL).getFirst();
      harm.befall(rig, file, round * 4L);
      rig.idle();
      assertThat(rig.files(FileKind.JOURNAL)).doesNotContain(file);
    }

    assertRecovers(batches);
  }

  @Test
  void damageInAUnitLargerThanTheScrubsStepIsFound() {
    List<Batch> batches = new ArrayList<>(writeLedgerAndRecords());
    batches.addAll(rig.fill(List.of(FIRST), 1, 10_000));
    rig.idle();

    rig.flipBitOf(batches.getLast().records().slice(9_000, 100), FileKind.JOURNAL);
    rig.idle();

    assertRecovers(batches);
  }

  @Test
  void damageToTheHeaderOfTheJournalsNextFileIsFound() {
    List<Batch> batches = new ArrayList<>(writeLedgerAndRecords());
    batches.addAll(rig.fill(List.of(FIRST), 1, 9_000));
    rig.idle();
    assertThat(rig.files(FileKind.JOURNAL)).hasSize(2);

    rig.flipBit(rig.files(FileKind.JOURNAL).getLast(), 10);
    rig.idle();

    assertRecovers(batches);
  }

  @ParameterizedTest
  @EnumSource(Harm.class)
  void harmToTheCheckpointIsMendedFromMemory(Harm harm) {
    List<Batch> batches = writeLedgerAndRecords();

    harm.befall(rig, FileKind.CHECKPOINT.fileName(0), 40);
    rig.idle();

    assertRecovers(batches);
  }

  @Test
  void aSoundJournalIsLeftAlone() {
    writeLedgerAndRecords();
    rig.fill(List.of(FIRST), 20, 1_000);
    rig.idle();
    List<String> files = rig.files(FileKind.JOURNAL);

    rig.idle();

    assertThat(rig.files(FileKind.JOURNAL)).isEqualTo(files).contains(FileKind.JOURNAL.fileName(0));
  }

  private List<Batch> writeLedgerAndRecords() {
    rig.raftLogs().onRewriteRequested(ledger -> rig.raftLogs().replace(ledger, List.of(SNAPSHOT)));
    rig.raftLogs().append(VnodeId.ROOT, SNAPSHOT);
    List<Batch> batches = rig.fill(List.of(FIRST), 3, 100);
    rig.idle();
    return batches;
  }

  private void assertRecovers(List<Batch> batches) {
    rig.cutPowerAndRestart();
    assertThat(rig.raftLogs().takeRecovered()).isEqualTo(Map.of(VnodeId.ROOT, List.of(SNAPSHOT)));
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches);
  }
}
