package dev.keel.broker.topic.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures pages on the heap against pages in a file, for a year of one of Tidewater's vnodes. The
 * build does not run it.
 */
class SegmentIndexComparison {
  private static final int TOPICS = 312;
  private static final int PAGES = 4;
  private static final int SEGMENTS = PAGES * 4_096;
  private static final int SAMPLES = 5_000;

  private interface Operation {
    void run(int topic, long segment) throws IOException;
  }

  private final Random random = new Random(1);
  private final long[] disks = random.longs(400).toArray();

  @Test
  void compare(@TempDir Path directory) throws IOException {
    try (var file = new FilePagedSegmentIndex.PageFile(directory.resolve("pages"))) {
      List<SealedSegmentIndex> onHeap = new ArrayList<>();
      List<FilePagedSegmentIndex> inFile = new ArrayList<>();
      long empty = heapBytes();
      for (int topic = 0; topic < TOPICS; topic++) {
        onHeap.add(new SealedSegmentIndex(new TopicId(topic), MetadataSettings.DEFAULT));
        inFile.add(new FilePagedSegmentIndex(new TopicId(topic), file));
        for (int number = 0; number < PAGES; number++) {
          SegmentPage page = page(new TopicId(topic), number);
          onHeap.getLast().restorePage(page.encoded());
          inFile.getLast().add(page);
        }
      }
      file.flush();
      long both = heapBytes();
      Function<SealedSegment, Optional<SealedSegment>> repair =
          old -> Optional.of(old.with(new DiskId(1)));
      measure(
          "heap locate",
          (topic, segment) -> onHeap.get(topic).next(StepFunction.flat(segment * 100_000)));
      measure(
          "heap edit",
          (topic, segment) ->
              onHeap.get(topic).edit(List.of(new SegmentId(new TopicId(topic), segment)), repair));
      long began = System.nanoTime();
      long unpacked =
          onHeap.stream()
              .flatMap(SealedSegmentIndex::pages)
              .mapToLong(page -> page.segments().size())
              .sum();
      System.out.printf(
          "heap scan of %d: %d ms%n", unpacked, (System.nanoTime() - began) / 1_000_000);
      onHeap.clear();
      long fileOnly = heapBytes();
      System.out.printf(
          "heap bytes: pages on the heap %d, in a file %d%n", both - fileOnly, fileOnly - empty);
      for (boolean cold : List.of(false, true)) {
        file.cold = cold;
        file.flush();
        String name = cold ? "file cold" : "file cached";
        measure(
            name + " locate",
            (topic, segment) -> inFile.get(topic).next(StepFunction.flat(segment * 100_000)));
        began = System.nanoTime();
        unpacked = 0;
        for (FilePagedSegmentIndex index : inFile) {
          unpacked += index.unpackAll();
        }
        System.out.printf(
            "%s scan of %d: %d ms%n", name, unpacked, (System.nanoTime() - began) / 1_000_000);
        assertThat(unpacked).isEqualTo((long) TOPICS * SEGMENTS);
        measure(
            name + " edit",
            (topic, segment) ->
                inFile.get(topic).edit(new SegmentId(new TopicId(topic), segment), repair));
      }
    }
  }

  private SegmentPage page(TopicId topic, int pageNumber) {
    SegmentPage page = SegmentPage.empty(topic);
    List<SealedSegment> block = new ArrayList<>();
    for (long number = pageNumber * 4_096L; number < (pageNumber + 1) * 4_096L; number++) {
      int at = random.nextInt(disks.length - 2);
      Placement placement =
          new Placement(
              new DiskId(disks[at]),
              new Boot((3L << 32) + at),
              List.of(new DiskId(disks[at + 1]), new DiskId(disks[at + 2])));
      long time = 1_800_000_000_000L + number * 1_800_000;
      block.add(
          new SealedSegment(
              new Segment(new SegmentId(topic, number), KeyRange.ALL, number * 100_000, placement),
              (number + 1) * 100_000,
              30_000_000,
              time,
              time + 500,
              placement.replicas(),
              false));
      if (block.size() == 64) {
        page = page.withBlock(block);
        block.clear();
      }
    }
    return page;
  }

  private void measure(String name, Operation operation) throws IOException {
    long[] micros = new long[SAMPLES];
    for (int i = 0; i < SAMPLES; i++) {
      long began = System.nanoTime();
      operation.run(random.nextInt(TOPICS), random.nextInt(SEGMENTS));
      micros[i] = (System.nanoTime() - began) / 1_000;
    }
    Arrays.sort(micros);
    System.out.printf(
        "%s: median %d us, p99 %d us, longest %d us%n",
        name, micros[SAMPLES / 2], micros[SAMPLES * 99 / 100], micros[SAMPLES - 1]);
  }

  private static long heapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
