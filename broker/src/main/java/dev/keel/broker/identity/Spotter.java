package dev.keel.broker.identity;

import dev.keel.protocol.cluster.Mark;
import dev.keel.runtime.rpc.Marks;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One loop's share in telling and hearing marks. It belongs to that loop. */
final class Spotter implements Marks {
  private final Identity identity;
  private final LongSupplier journalUnits;
  private final Sightings heard = new Sightings();
  private @Nullable Mark own;

  Spotter(Identity identity, LongSupplier journalUnits) {
    this.identity = identity;
    this.journalUnits = journalUnits;
  }

  @Override
  public @Nullable Mark own() {
    if (own != null) {
      raise(journalUnits.getAsLong());
    }
    return own;
  }

  @Override
  public void hear(Mark mark) {
    heard.add(mark);
  }

  /** From now on it tells of at least this many units. */
  void raise(long units) {
    if (own == null || own.units() < units) {
      own = new Mark(identity.disk(), identity.boot(), units);
    }
  }

  /** What was heard since the last call. */
  List<Mark> takeHeard() {
    List<Mark> taken = heard.all();
    heard.clear();
    return taken;
  }
}
