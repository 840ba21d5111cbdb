package dev.keel.broker.identity;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.runtime.Disk;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.WatermarkExchange;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Remembers how far other brokers' journals have got, and lets them know of this one's. Any thread
 * may make it, and it then belongs to the control loop.
 *
 * <p>The marks have files of their own. In the journal they would move this broker's mark, and an
 * idle cluster would never stop writing.
 */
public final class WatermarkTracker {
  private static final Duration GATHERING_PERIOD = Duration.ofMillis(200);
  private static final int GATHERINGS_PER_SAVE = 4;

  /** A loop that talks to peers, and how far it knows the journal to be flushed. */
  public record Talker(Loop loop, LongSupplier journalUnits) {}

  private final WatermarkFiles files;
  private final Loop diskLoop;
  private final Loop loop;
  private final Talker data;
  private final LoopWatermarkExchange onControl;
  private final LoopWatermarkExchange onData;
  private final PeerWatermarks peerWatermarks = new PeerWatermarks();
  private long gatherings;
  private boolean telling;
  private boolean unsaved;
  private boolean busy;

  /** It blocks, to read what earlier runs saw. {@code diskLoop} may block too. */
  public WatermarkTracker(
      DiskIdentity identity, Disk disk, Loop diskLoop, Talker control, Talker data) {
    this.files = new WatermarkFiles(disk);
    this.diskLoop = diskLoop;
    this.loop = control.loop();
    this.data = data;
    this.onControl = new LoopWatermarkExchange(identity, control.journalUnits());
    this.onData = new LoopWatermarkExchange(identity, data.journalUnits());
    files.watermarks().forEach(peerWatermarks::add);
    loop.execute(() -> loop.everyAligned(GATHERING_PERIOD, this::keepUp));
  }

  public WatermarkExchange controlWatermarks() {
    return onControl;
  }

  /** Unlike all else here, this belongs to the data loop. */
  public WatermarkExchange dataWatermarks() {
    return onData;
  }

  /**
   * Comes before this run's first answer. A run that is never cleared tells nothing, or starting it
   * again and again would crowd the marks that accuse it out of its peers' memories.
   */
  public void beginTelling() {
    telling = true;
    onControl.raise(0);
    data.loop().execute(() -> onData.raise(0));
  }

  /** Gives all that either loop has heard of a disk so far. */
  public void recall(DiskId peer, Consumer<List<FlushWatermark>> done) {
    gather(() -> done.accept(peerWatermarks.of(peer)));
  }

  private void keepUp() {
    gather(++gatherings % GATHERINGS_PER_SAVE == 0 ? this::save : () -> {});
  }

  private void gather(Runnable then) {
    data.loop()
        .execute(
            () -> {
              List<FlushWatermark> heard = onData.takeHeard();
              long units = data.journalUnits().getAsLong();
              loop.execute(
                  () -> {
                    takeIn(heard, units);
                    then.run();
                  });
            });
  }

  /** Gossip then carries the data loop's last flush, which it may have had nobody to tell of. */
  private void takeIn(List<FlushWatermark> heardOnData, long dataUnits) {
    heardOnData.forEach(this::remember);
    onControl.takeHeard().forEach(this::remember);
    if (telling) {
      onControl.raise(dataUnits);
    }
  }

  private void remember(FlushWatermark watermark) {
    unsaved |= peerWatermarks.add(watermark);
  }

  private void save() {
    if (unsaved && !busy) {
      unsaved = false;
      busy = true;
      List<FlushWatermark> watermarks = peerWatermarks.all();
      diskLoop.execute(
          () -> {
            boolean saved = files.save(watermarks);
            loop.execute(
                () -> {
                  busy = false;
                  unsaved |= !saved;
                });
          });
    }
  }
}
