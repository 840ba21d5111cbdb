package dev.keel.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class CopysetsTest {
  private static List<Broker> roster(int... zoneSizes) {
    List<Broker> roster = new ArrayList<>();
    for (int zone = 0; zone < zoneSizes.length; zone++) {
      for (int i = 0; i < zoneSizes[zone]; i++) {
        String name = "b" + roster.size();
        roster.add(
            new Broker(
                new BrokerId(name),
                new DiskId(roster.size()),
                new Address(name, 1),
                new Zone("z" + zone)));
      }
    }
    return roster;
  }

  @Property(tries = 100)
  void copysetsAndWatchersSpanZonesOfAnySizes(
      @ForAll @IntRange(min = 1, max = 12) int a,
      @ForAll @IntRange(min = 1, max = 12) int b,
      @ForAll @IntRange(min = 1, max = 12) int c,
      @ForAll @IntRange(max = 12) int d) {
    List<Broker> roster = roster(a, b, c, d);
    Copysets copysets = new Copysets(roster);
    ZoneRule rule = new ZoneRule(roster);

    for (DiskId disk : copysets.circle()) {
      assertThat(copysets.containing(disk))
          .isNotEmpty()
          .allSatisfy(
              copyset -> assertThat(copyset.stream().map(rule::zoneOf).distinct()).hasSize(3));
      assertThat(copysets.watchersOf(disk))
          .hasSizeBetween(2, 4)
          .noneMatch(watcher -> rule.zoneOf(watcher).equals(rule.zoneOf(disk)));
      assertThat(copysets.watchedBy(disk))
          .containsExactlyInAnyOrderElementsOf(
              copysets.circle().stream()
                  .filter(other -> copysets.watchersOf(other).contains(disk))
                  .toList());
    }
  }

  @Test
  void inEqualZonesABrokerHasFourPartnersAndIsWatchedByTheTwoThatItFollows() {
    Copysets copysets = new Copysets(roster(133, 133, 133));

    for (DiskId disk : copysets.circle()) {
      assertThat(copysets.containing(disk).stream().flatMap(List::stream).distinct()).hasSize(5);
      assertThat(copysets.watchersOf(disk))
          .hasSize(2)
          .allMatch(watcher -> copysets.containing(watcher).getFirst().contains(disk));
    }
  }
}
