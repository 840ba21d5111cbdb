package dev.keel.broker.identity;

import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.runtime.Disk;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.WatermarkExchange;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends this broker's flush watermark to its peers and remembers theirs, for the startup rollback
 * check. Any thread may make it, and it then belongs to the control loop.
 *
 * <p>The peers' watermarks have files of their own. Saving them in the journal would raise this
 * broker's watermark, and an idle cluster would never stop writing.
 */
public final class WatermarkTracker {
  private static final Duration COLLECTION_PERIOD = Duration.ofMillis(200);
  private static final int COLLECTIONS_PER_SAVE = 4;

  /** A loop that talks to peers, and how far it knows the journal to be flushed. */
  public record LoopProgress(Loop loop, LongSupplier journalUnits) {}

  private final WatermarkFiles files;
  private final Loop diskLoop;
  private final Loop loop;
  private final LoopProgress data;
  private final LoopWatermarkExchange onControl;
  private final LoopWatermarkExchange onData;
  private final PeerWatermarks peerWatermarks = new PeerWatermarks();

  /** Those of rollbacks that no longer count as such. The audit of tails may still need them. */
  private final PeerWatermarks settled = new PeerWatermarks();

  private @Nullable Boot restoredAloneThrough;
  private long collections;
  private boolean publishing;
  private boolean unsaved;
  private boolean saving;

  /** Clients may know of that boot, and would take its loss for a restore of the cluster. */
  private boolean hasUnsavedBoot;

  /** Blocks, to read the watermarks that earlier boots saved. {@code diskLoop} may block too. */
  public WatermarkTracker(
      DiskIdentity identity, Disk disk, Loop diskLoop, LoopProgress control, LoopProgress data) {
    this.files = new WatermarkFiles(disk);
    this.diskLoop = diskLoop;
    this.loop = control.loop();
    this.data = data;
    this.onControl = new LoopWatermarkExchange(identity, control.journalUnits());
    this.onData = new LoopWatermarkExchange(identity, data.journalUnits());
    files.watermarks().forEach(peerWatermarks::add);
    restoredAloneThrough = files.restoredAloneThrough();
    onData.noteRestoredAloneThrough(restoredAloneThrough);
    loop.execute(() -> loop.everyAligned(COLLECTION_PERIOD, this::tick));
  }

  public WatermarkExchange controlWatermarks() {
    return onControl;
  }

  /** This belongs to the data loop. */
  public WatermarkExchange dataWatermarks() {
    return onData;
  }

  /**
   * Call this before the boot's first answer. A boot that has not passed the rollback check sends
   * no watermark, or repeated restarts would evict from its peers the watermarks that prove the
   * rollback.
   */
  public void beginPublishing() {
    publishing = true;
    onControl.raise(0);
    data.loop().execute(() -> onData.raise(0));
  }

  /** Gives the watermarks that either loop has received from a disk, in the order heard. */
  public void watermarksOf(DiskId peer, Consumer<List<FlushWatermark>> done) {
    collect(() -> done.accept(peerWatermarks.togetherWith(settled, peer)));
  }

  public void unsettledWatermarksOf(DiskId peer, Consumer<List<FlushWatermark>> done) {
    collect(() -> done.accept(peerWatermarks.of(peer)));
  }

  /** Saves no more the watermarks that a disk is behind. */
  public void forgetRollbackOf(DiskHistory history) {
    peerWatermarks.moveTo(settled, history.disk(), history::isBehind);
    unsaved = true;
  }

  public @Nullable Boot latestBootOf(DiskId peer) {
    return Stream.concat(settled.of(peer).stream(), peerWatermarks.of(peer).stream())
        .map(FlushWatermark::boot)
        .max(Comparator.comparingLong(Boot::value))
        .orElse(null);
  }

  /**
   * The cluster has lost nothing with this disk's boots up to that one. It is saved at once, since
   * the peers soon forget the rollback, and a client may ask any later boot.
   */
  public void noteRestoredAloneThrough(Boot lost) {
    if (restoredAloneThrough == null || lost.isAfter(restoredAloneThrough)) {
      restoredAloneThrough = lost;
      data.loop().execute(() -> onData.noteRestoredAloneThrough(lost));
      write();
    }
  }

  public void forgetPeers() {
    peerWatermarks.clear();
    unsaved = true;
  }

  private void tick() {
    boolean due = ++collections % COLLECTIONS_PER_SAVE == 0;
    collect(
        () -> {
          if (due || hasUnsavedBoot) {
            save();
          }
        });
  }

  private void collect(Runnable then) {
    data.loop().execute(() -> handOver(then));
  }

  /** Runs on the data loop, and {@code then} on the control loop. */
  private void handOver(Runnable then) {
    List<FlushWatermark> received = onData.takeReceived();
    long units = data.journalUnits().getAsLong();
    loop.execute(
        () -> {
          merge(received, units);
          then.run();
        });
  }

  /**
   * Also lets gossip carry the data loop's latest watermark, which that loop may have had no peer
   * to send to.
   */
  private void merge(List<FlushWatermark> receivedOnData, long dataUnits) {
    receivedOnData.forEach(this::remember);
    onControl.takeReceived().forEach(this::remember);
    if (publishing) {
      onControl.raise(dataUnits);
    }
  }

  private void remember(FlushWatermark watermark) {
    hasUnsavedBoot |=
        peerWatermarks.of(watermark.disk()).stream()
            .noneMatch(known -> known.boot().equals(watermark.boot()));
    unsaved |= peerWatermarks.add(watermark);
  }

  private void save() {
    if (!saving && unsaved) {
      write();
    }
  }

  private void write() {
    Boot through = restoredAloneThrough;
    List<FlushWatermark> watermarks = peerWatermarks.all();
    unsaved = false;
    hasUnsavedBoot = false;
    saving = true;
    diskLoop.execute(
        () -> {
          boolean saved = files.save(watermarks, through);

          loop.execute(
              () -> {
                saving = false;
                unsaved |= !saved;
              });
        });
  }
}
