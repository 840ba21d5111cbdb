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

  enum Corruption {
    FLIP,
    TRUNCATE,
    DELETE;

    void befall(StorageFixture fixture, String file, long offset) {
      switch (this) {
        case FLIP -> fixture.machine.drive().flipBit(file, offset);
        case TRUNCATE -> fixture.machine.drive().truncate(file, offset);
        case DELETE -> fixture.lose(file);
      }
    }
  }

  private final StorageFixture fixture = new StorageFixture(1).start();

  /** The file has a header, twelve blocks, three pages and a root. */
  @ParameterizedTest
  @EnumSource(Corruption.class)
  void damageAnywhereInASortedFileIsFoundAndNeverServedAndGoneOnceRepaired(Corruption corruption) {
    fixture.fill(SIX, 4, 200);
    fixture.idle();
    Map<SegmentId, List<Batch>> written = new LinkedHashMap<>();
    SIX.forEach(segment -> written.put(segment, fixture.readOn(segment, 0)));
    String file = fixture.files(FileKind.SORTED).getFirst();
    Drive.Copy sound = fixture.machine.drive().copy();
    long size = corruption == Corruption.DELETE ? 1 : fixture.machine.drive().sizeOf(file);

    for (long offset = 0; offset < size; offset += 7) {
      fixture.machine.drive().restore(sound);
      corruption.befall(fixture, file, offset);
      fixture.start().idle();
      assertThat(SIX).as("damage at %d", offset).anyMatch(fixture::isDamaged);
      fixture.assertRepairs(file, written);
    }
  }

  @Test
  void aBrokerThatRestartsLongBeforeAPassEndsStillComesToEveryFile() {
    List<SegmentId> segments = LongStream.range(0, 20).mapToObj(n -> segment(1, n)).toList();
    segments.forEach(segment -> fixture.fill(List.of(segment), 1, 20_000));
    fixture.idle();
    fixture.machine.kill();
    fixture.files(FileKind.SORTED).forEach(file -> fixture.machine.drive().flipBit(file, 100));
    Duration brief = Duration.ofMillis(100);

    fixture.start().world.runFor(brief);
    long foundAtFirst = segments.stream().filter(fixture::isDamaged).count();
    for (int life = 0; life < 50; life++) {
      fixture.cutPowerAndRestart();
      fixture.world.runFor(brief);
    }

    assertThat(foundAtFirst).as("what the scrub's pace allows").isBetween(1L, 7L);
    assertThat(segments).allMatch(fixture::isDamaged);
  }

  @ParameterizedTest
  @EnumSource(Corruption.class)
  void damageToTheJournalIsRepairedFromMemoryBeforeARestartMeetsIt(Corruption corruption) {
    List<Batch> batches = writeRaftLogAndRecords();

    for (int round = 0; round < (corruption == Corruption.DELETE ? 1 : 30); round++) {
      String file = fixture.files(FileKind.JOURNAL).getFirst();
      corruption.befall(fixture, file, round * 4L);
      fixture.idle();
      assertThat(fixture.files(FileKind.JOURNAL)).doesNotContain(file);
    }

    assertRecovers(batches);
  }

  @Test
  void damageInAUnitLargerThanTheScrubsStepIsFound() {
    List<Batch> batches = new ArrayList<>(writeRaftLogAndRecords());
    batches.addAll(fixture.fill(List.of(FIRST), 1, 10_000));
    fixture.idle();

    fixture.flipBitOf(batches.getLast().records().slice(9_000, 100), FileKind.JOURNAL);
    fixture.idle();

    assertRecovers(batches);
  }

  @Test
  void damageToTheHeaderOfTheJournalsNextFileIsFound() {
    List<Batch> batches = new ArrayList<>(writeRaftLogAndRecords());
    batches.addAll(fixture.fill(List.of(FIRST), 1, 9_000));
    fixture.idle();
    assertThat(fixture.files(FileKind.JOURNAL)).hasSize(2);

    fixture.flipBit(fixture.files(FileKind.JOURNAL).getLast(), 10);
    fixture.idle();

    assertRecovers(batches);
  }

  @ParameterizedTest
  @EnumSource(Corruption.class)
  void damageToTheCheckpointIsRepairedFromMemory(Corruption corruption) {
    List<Batch> batches = writeRaftLogAndRecords();

    corruption.befall(fixture, FileKind.CHECKPOINT.fileName(0), 40);
    fixture.idle();

    assertRecovers(batches);
  }

  @Test
  void aSoundJournalIsLeftAlone() {
    writeRaftLogAndRecords();
    fixture.fill(List.of(FIRST), 20, 1_000);
    fixture.idle();
    List<String> files = fixture.files(FileKind.JOURNAL);

    fixture.idle();

    assertThat(fixture.files(FileKind.JOURNAL))
        .isEqualTo(files)
        .contains(FileKind.JOURNAL.fileName(0));
  }

  private List<Batch> writeRaftLogAndRecords() {
    fixture
        .raftLogs()
        .onRewriteRequested(group -> fixture.raftLogs().replace(group, List.of(SNAPSHOT)));
    fixture.raftLogs().append(VnodeId.ROOT, SNAPSHOT);
    List<Batch> batches = fixture.fill(List.of(FIRST), 3, 100);
    fixture.idle();
    return batches;
  }

  private void assertRecovers(List<Batch> batches) {
    fixture.cutPowerAndRestart();
    assertThat(fixture.raftLogs().takeRecovered())
        .isEqualTo(Map.of(VnodeId.ROOT, List.of(SNAPSHOT)));
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches);
  }
}
