package dev.keel.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link ClusterMap}'s list of brokers, with what is derived from that list alone. */
final class Roster extends DiskIndexedList<Broker> {
  private final ZoneRule zoneRule;

  // Derived on first use, since most maps are only compared. Threads that race derive equal ones.
  private volatile @Nullable Copysets copysets;

  private Roster(List<Broker> brokers) {
    super(brokers, Broker::disk);
    this.zoneRule = new ZoneRule(brokers);
  }

  /** Like {@link List#copyOf}, it does not copy a list that is already a roster. */
  static Roster of(List<Broker> brokers) {
    return brokers instanceof Roster roster ? roster : new Roster(brokers);
  }

  ZoneRule zoneRule() {
    return zoneRule;
  }

  Copysets copysets() {
    Copysets known = copysets;
    if (known == null) {
      known = new Copysets(this);
      copysets = known;
    }
    return known;
  }
}
