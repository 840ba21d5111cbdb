package dev.keel.broker.topic.state;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each query with a walk of a plain list, through random seals, edits and expiries. */
class SealedSegmentIndexTest {
  private static final TopicId TOPIC = new TopicId(1);
  private static final List<KeyRange> EIGHTHS = KeyRange.cut(8);

  private final List<SealedSegment> model = new ArrayList<>();
  private final List<Long> unusedNumbers = new ArrayList<>();
  private SealedSegmentIndex index = new SealedSegmentIndex(TOPIC, MetadataSettings.TINY);
  private StepFunction ends = StepFunction.ZERO;
  private long nextNumber = 1;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void everyQueryAnswersAsAWalkOfAllSegmentsWould(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 400; step++) {
      seal(random, step);
      switch (random.nextInt(20)) {
        case 0 -> expire(random.nextInt(model.size() / 4 + 1));
        case 1 -> restoreFromSnapshot();
        case 2, 3, 4 -> edit(random, segment -> segment.with(disk(random)));
        case 5, 6 -> edit(random, segment -> segment.without(disk(random)));
        default ->
            edit(random, segment -> segment.datedAt(random.nextInt(1_000_000), segment.end()));
      }
      checkTotals();
      checkCursor(randomCursor(random));
      checkTime(random.nextInt(step + 20));
      SealedSegment any = model.get(random.nextInt(model.size()));
      assertThat(index.find(any.id())).isEqualTo(any);
      assertThat(index.find(new SegmentId(TOPIC, unusedNumbers.getFirst()))).isNull();
    }
    assertThat(index.pages().count()).isGreaterThan(5);
  }

  private void checkTotals() {
    assertThat(index.pages().flatMap(page -> page.segments().stream()).toList()).isEqualTo(model);
    assertThat(index.count()).isEqualTo(model.size());
    assertThat(index.bytes()).isEqualTo(model.stream().mapToLong(SealedSegment::bytes).sum());
    assertThat(index.oldest(1)).containsExactly(model.getFirst());
    assertThat(index.undated(7))
        .isEqualTo(model.stream().filter(segment -> !segment.isDated()).limit(7).toList());
    assertThat(index.lowestNumber())
        .isEqualTo(model.stream().mapToLong(segment -> segment.id().number()).min().orElseThrow());
    assertThat(index.disks().collect(toSet()))
        .isEqualTo(model.stream().flatMap(segment -> segment.replicas().stream()).collect(toSet()));
  }

  private void checkCursor(StepFunction cursor) {
    List<NextSegmentSearch.Found> found = index.next(cursor);
    for (KeyRange keys : EIGHTHS) {
      long position = cursor.at(keys.from());
      Optional<SealedSegment> expected =
          covering(keys).filter(segment -> segment.end() > position).findFirst();
      assertThat(
              found.stream()
                  .filter(each -> each.from() <= keys.from() && keys.to() <= each.to())
                  .map(each -> Optional.ofNullable(each.next()))
                  .toList())
          .isEqualTo(position == StepFunction.ABSENT ? List.of() : List.of(expected));
    }
    assertThat(index.recordsAhead(cursor))
        .isEqualTo(
            model.stream()
                .mapToDouble(each -> each.segment().recordsAhead(cursor, each.end()))
                .sum());
  }

  private void checkTime(long time) {
    StepFunction found = index.endsBefore(time);
    for (KeyRange keys : EIGHTHS) {
      assertThat(found.at(keys.from()))
          .isEqualTo(
              covering(keys)
                  .takeWhile(segment -> segment.lastTimestampMillis() < time)
                  .mapToLong(SealedSegment::end)
                  .max()
                  .orElse(StepFunction.ABSENT));
    }
  }

  private Stream<SealedSegment> covering(KeyRange keys) {
    return model.stream().filter(each -> each.segment().keys().contains(keys));
  }

  /**
   * Numbers and timestamps are a little out of order, as they are with several ranges and clocks.
   */
  private void seal(Random random, long time) {
    while (unusedNumbers.size() < 8) {
      unusedNumbers.add(nextNumber++);
    }
    List<KeyRange> level = KeyRange.cut(1 << random.nextInt(4));
    KeyRange keys = level.get(random.nextInt(level.size()));
    long start = KeySet.of(keys).select(ends).highest();
    long end = start + 1 + random.nextInt(100);
    ends = ends.max(StepFunction.over(keys, end));
    Placement placement =
        new Placement(
            disk(random), new Boot(random.nextInt(3)), List.of(disk(random), disk(random)));
    SegmentId id = new SegmentId(TOPIC, unusedNumbers.remove(random.nextInt(8)));
    model.add(
        new SealedSegment(
            new Segment(id, keys, start, placement),
            end,
            random.nextInt(1 << 30),
            time + random.nextInt(20),
            SealedSegment.UNDATED,
            placement.replicas(),
            SealedSegment.UNDATED));
    index.add(model.getLast());
  }

  private void edit(Random random, UnaryOperator<SealedSegment> change) {
    int at = random.nextInt(model.size());
    SealedSegment changed = change.apply(model.get(at));
    model.set(at, changed);
    index.edit(List.of(changed.id()), old -> Optional.of(changed));
  }

  private void expire(int count) {
    index.edit(
        index.oldest(count).stream().map(SealedSegment::id).toList(), old -> Optional.empty());
    model.subList(0, count).clear();
  }

  private void restoreFromSnapshot() {
    SealedSegmentIndex restored = new SealedSegmentIndex(TOPIC, MetadataSettings.TINY);
    index.save(
        item -> {
          if (item instanceof TopicSnapshotItem.SealedPage saved) {
            restored.restorePage(saved.page());
          } else {
            restored.restoreRecent(((TopicSnapshotItem.RecentlySealed) item).page());
          }
        });
    index = restored;
  }

  private StepFunction randomCursor(Random random) {
    StepFunction.Builder cursor = new StepFunction.Builder();
    for (KeyRange keys : EIGHTHS) {
      if (random.nextInt(5) > 0) {
        cursor.add(keys.from(), keys.to(), random.nextLong(ends.at(keys.from()) + 2));
      }
    }
    return cursor.build();
  }

  private static DiskId disk(Random random) {
    return new DiskId(random.nextInt(200));
  }
}
