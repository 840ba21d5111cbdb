package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingDisk;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Complete copies leave the checkpoint for catalog files, and behave as they did. */
class CatalogFileTest {
  private static final int COPIES = 400;
  private static final String MIRROR = ".mirror";
  private static final SegmentId OLD = segment(1, 3);

  private final StorageFixture fixture = new StorageFixture(1).start();
  private final Map<SegmentId, List<Batch>> written = new LinkedHashMap<>();

  @BeforeEach
  void completeManyCopies() {
    complete(0, COPIES);
  }

  @Test
  void theCheckpointStaysSmallAndTheFilesFew() {
    assertThat(fixture.contents(FileKind.CHECKPOINT.fileName(0)).length()).isLessThan(COPIES * 2);
    assertThat(fixture.files(FileKind.CATALOG)).hasSizeBetween(1, 6);
    assertAllReadAfterARestart();
  }

  @Test
  void aDescriptorLastsInTheJournalAndInARowUntilItsCopyIsDeleted() {
    Bytes descriptor = fixture.randomBytes(3_000);
    fixture.segments().describe(OLD, descriptor);
    fixture.flush();
    fixture.cutPowerAndRestart();
    assertThat(fixture.segments().descriptor(OLD)).isEqualTo(descriptor);

    complete(COPIES, COPIES + 30);
    assertAllReadAfterARestart();
    assertThat(fixture.segments().descriptor(OLD)).isEqualTo(descriptor);

    fixture.segments().delete(OLD);
    assertThat(fixture.segments().isDeleted(OLD)).isTrue();
    assertThat(fixture.segments().descriptor(OLD)).isEqualTo(Bytes.EMPTY);
  }

  @Test
  void aListingThatSkipsTheRestOfATopicGoesOnWithTheNext() {
    for (int number = 0; number < COPIES; number++) {
      fixture.append(segment(2, number), 10);
      fixture.segments().markComplete(segment(2, number));
      fixture.flush();
    }
    fixture.idle();
    List<Result<List<SegmentId>>> pages = new ArrayList<>();

    fixture.segments().segmentsAfter(segment(1, Long.MAX_VALUE), 2, pages::add);
    fixture.idle();

    assertThat(pages).containsExactly(Result.ok(List.of(segment(2, 0), segment(2, 1))));
  }

  @Test
  void aDeletionHidesTheRowInAnOlderFile() {
    fixture.segments().delete(OLD);
    written.put(OLD, List.of());
    complete(COPIES, COPIES + 10);

    fixture.append(OLD, 10);
    assertThat(fixture.segments().end(OLD)).isZero();
    assertAllReadAfterARestart();
    assertThat(fixture.segments().isFenced(OLD)).isTrue();
  }

  @Test
  void retentionFreesTheRecordsAndTheRows() {
    long before = bytesIn(FileKind.CATALOG);
    fixture.segments().deleteBelow(segment(1, COPIES));
    written.replaceAll((segment, batches) -> List.of());
    complete(COPIES, COPIES + 30);

    assertThat(bytesIn(FileKind.CATALOG)).isLessThan(before / 5);
    assertThat(bytesIn(FileKind.SORTED)).isLessThan(30 * 1_000);
    assertAllReadAfterARestart();
  }

  @Test
  void undeletedCopiesAreEmptyAndCanBeFilledAgain() {
    SegmentId alone = segment(1, 300);
    fixture.segments().deleteBelow(segment(1, 100));
    fixture.segments().delete(alone);
    written.replaceAll(
        (id, batches) -> id.number() < 100 || id.equals(alone) ? List.of() : batches);

    fixture.segments().undelete(segment(1, 50));
    fixture.flush();
    assertAllReadAfterARestart();
    assertThat(fixture.segments().isFenced(segment(1, 49))).isTrue();
    assertThat(fixture.segments().isFenced(segment(1, 50))).isFalse();

    complete(0, 20);
    complete(300, 301);
    fixture.segments().undelete(segment(1, 50));
    complete(COPIES, COPIES + 30);
    assertAllReadAfterARestart();
  }

  @Test
  void aCopyThatIsOnlyARowIsFoundDamagedAndRepaired() {
    String file = fixture.flipBitOf(fixture.readOn(OLD, 0).getFirst().records(), FileKind.SORTED);
    fixture.idle();
    fixture.cutPowerAndRestart();

    assertThat(written.keySet()).filteredOn(fixture::isDamaged).containsExactly(OLD);
    fixture.assertRepairs(file, written);
    fixture.segments().markComplete(OLD);
    complete(COPIES, COPIES + 10);
    assertAllReadAfterARestart();
  }

  @ParameterizedTest
  @EnumSource(ScrubTest.Corruption.class)
  void theScrubRepairsDamageFromTheMirror(ScrubTest.Corruption corruption) {
    List<String> files = fixture.files(FileKind.CATALOG);
    files.forEach(file -> corruption.befall(fixture, file, 40));
    fixture.world.runFor(Duration.ofSeconds(30));

    assertThat(fixture.files(FileKind.CATALOG)).doesNotContainAnyElementsOf(files);
    assertAllReadAfterARestart();
  }

  @ParameterizedTest
  @EnumSource(ScrubTest.Corruption.class)
  void aStartAndReadsGoOnWithOneCopyDamagedAndTheScrubRepairsIt(ScrubTest.Corruption corruption) {
    List<String> files = fixture.files(FileKind.CATALOG);
    fixture.machine.kill();
    corruption.befall(fixture, files.getFirst(), 40);
    files.stream().skip(1).forEach(file -> corruption.befall(fixture, file + MIRROR, 40));

    fixture.start();

    assertAllReadAfterARestart();
    fixture.world.runFor(Duration.ofSeconds(30));
    assertThat(fixture.machine.disk().list())
        .noneMatch(name -> files.contains(name.replace(MIRROR, "")));
  }

  @Test
  void copiesThatAreDamagedInDifferentBlocksRepairEachOther() {
    String file = fixture.files(FileKind.CATALOG).getFirst();
    fixture.machine.kill();
    fixture.machine.drive().flipBit(file, 40);
    fixture.machine.drive().flipBit(file + MIRROR, 400);

    fixture.start().world.runFor(Duration.ofSeconds(30));

    assertThat(fixture.files(FileKind.CATALOG)).doesNotContain(file);
    assertAllReadAfterARestart();
  }

  /** Its blocks pass their checksums, and lie at the same offsets. */
  @Test
  void aCopyThatHoldsAnotherFilesContentsIsNotRead() {
    List<String> files = fixture.files(FileKind.CATALOG);
    fixture.machine.kill();
    for (int i = 1; i < files.size(); i++) {
      fixture.machine.disk().replace(files.get(i - 1), fixture.contents(files.get(i)));
    }

    fixture.start();

    assertAllReadAfterARestart();
    fixture.world.runFor(Duration.ofSeconds(30));
    assertThat(fixture.files(FileKind.CATALOG)).doesNotContain(files.getFirst());
    assertAllReadAfterARestart();
  }

  @Test
  void theDataLoopReadsNoCatalogFileForANewSegmentNorForALoadedOne() {
    List<String> readers = new ArrayList<>();
    fixture.machine.kill();
    fixture.through(
        disk ->
            new ForwardingDisk(disk) {
              @Override
              public DiskFile open(String name) {
                if (FileKind.CATALOG.owns(name)) {
                  fixture.world.runningLoop().ifPresent(readers::add);
                }
                return super.open(name);
              }
            });
    fixture.start();
    SegmentId other = segment(1, 200);
    List<Long> ends = new ArrayList<>();

    fixture
        .data()
        .execute(
            () -> {
              SegmentStore store = fixture.segments();
              ends.add(store.end(segment(1, COPIES)));
              store.read(OLD, 0, 1, 1, Callback.ignore());
              store.seek(segment(1, 100), 0, Callback.ignore());
              store.load(other, Callback.ignore(), () -> ends.add(store.end(other)));
              store.deleteBelow(segment(1, 2));
            });
    fixture.idle();

    assertThat(ends).containsExactly(0L, fixture.readOn(other, 0).getLast().end());
    assertThat(readers)
        .anyMatch(loop -> loop.contains("reader"))
        .noneMatch(loop -> loop.contains("data"));
  }

  @ParameterizedTest
  @EnumSource(ScrubTest.Corruption.class)
  void damageToBothCopiesStopsAStart(ScrubTest.Corruption corruption) {
    String file = fixture.files(FileKind.CATALOG).getFirst();
    fixture.machine.kill();
    corruption.befall(fixture, file, 40);
    corruption.befall(fixture, file + MIRROR, 40);

    assertThatThrownBy(fixture::start).hasStackTraceContaining("The file " + file);
  }

  private void complete(int first, int end) {
    for (int number = first; number < end; number++) {
      SegmentId segment = segment(1, number);
      written.put(segment, fixture.fill(List.of(segment), 2, 100));
      fixture.segments().markComplete(segment);
      fixture.world.runFor(Duration.ofMillis(200));
    }
    fixture.idle();
  }

  private void assertAllReadAfterARestart() {
    written.forEach(
        (segment, batches) -> assertThat(fixture.readOn(segment, 0)).isEqualTo(batches));
    fixture.cutPowerAndRestart();
    written.forEach(
        (segment, batches) -> assertThat(fixture.readOn(segment, 0)).isEqualTo(batches));
  }

  private long bytesIn(FileKind kind) {
    return fixture.files(kind).stream().mapToLong(fixture.machine.drive()::sizeOf).sum();
  }
}
