package dev.keel.broker.liveness;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.DiskId;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Whom the {@link QuorumGate} asks, and which of them are enough. Any loop may use it.
 *
 * <p>The roster is laid out as a square. A broker asks one broker of each row, the one in its own
 * column if it can, and that one asks its row. So a round costs each broker messages in proportion
 * to the roster's square root, and no broker does more than the others.
 *
 * @param column this broker's place in its row
 * @param alive those that gossip holds to be alive
 */
record Quorum(
    List<List<Broker>> rows, int column, Set<DiskId> alive, Predicate<Set<BrokerId>> isReachedBy) {
  /** In a roster of up to so many, each broker is a row by itself. */
  private static final int MOST_BROKERS_TO_ASK_DIRECTLY = 9;

  static Quorum of(
      List<Broker> roster, BrokerId self, Set<DiskId> alive, Predicate<Set<BrokerId>> isReachedBy) {
    int size = roster.size();
    if (size <= MOST_BROKERS_TO_ASK_DIRECTLY) {
      List<List<Broker>> others =
          roster.stream().filter(broker -> !broker.id().equals(self)).map(List::of).toList();
      return new Quorum(others, 0, alive, isReachedBy);
    }
    // By zone, so that a zone's failure holds up few rows but its own.
    List<Broker> byZone =
        roster.stream()
            .sorted(Comparator.comparing(broker -> Objects.toString(broker.zone(), "")))
            .toList();
    int count = (int) Math.ceil(Math.sqrt(size));
    List<List<Broker>> rows =
        IntStream.range(0, count)
            .mapToObj(i -> byZone.subList(i * size / count, (i + 1) * size / count))
            .toList();
    int column =
        rows.stream()
            .mapToInt(row -> row.stream().map(Broker::id).toList().indexOf(self))
            .reduce(0, Math::max);
    return new Quorum(rows, column, alive, isReachedBy);
  }

  boolean isAskedDirectly() {
    return rows.getFirst().size() == 1;
  }
}
