package dev.keel.broker.identity;

import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskHistory;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.runtime.rpc.WatermarkExchange;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Supplies this broker's flush watermark to one loop's connections, and collects the peers'
 * watermarks that they receive. It belongs to that loop.
 */
final class LoopWatermarkExchange implements WatermarkExchange {
  private final DiskIdentity identity;
  private final LongSupplier journalUnits;
  private final PeerWatermarks received = new PeerWatermarks();

  private @Nullable FlushWatermark own;
  private @Nullable Boot restoredAloneThrough;

  LoopWatermarkExchange(DiskIdentity identity, LongSupplier journalUnits) {
    this.identity = identity;
    this.journalUnits = journalUnits;
  }

  @Override
  public @Nullable FlushWatermark own() {
    if (own != null) {
      raise(journalUnits.getAsLong());
    }
    return own;
  }

  @Override
  public void onPeerWatermark(FlushWatermark watermark) {
    received.add(watermark);
  }

  @Override
  public DiskHistory history() {
    return identity.history();
  }

  @Override
  public List<FlushWatermark> earlier() {
    return identity.announcedBoots();
  }

  @Override
  public boolean wasLostAlone(Boot boot) {
    return restoredAloneThrough != null && !boot.isAfter(restoredAloneThrough);
  }

  void noteRestoredAloneThrough(@Nullable Boot lost) {
    restoredAloneThrough = lost;
  }

  /** From now on, the watermark that is sent is at least this many units. */
  void raise(long units) {
    if (own == null || own.units() < units) {
      own = new FlushWatermark(identity.disk(), identity.boot(), units);
    }
  }

  /** The watermarks received since the last call. */
  List<FlushWatermark> takeReceived() {
    List<FlushWatermark> taken = received.all();
    received.clear();
    return taken;
  }
}
