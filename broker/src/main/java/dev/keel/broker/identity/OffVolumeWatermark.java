package dev.keel.broker.identity;

import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Host;
import dev.keel.runtime.MachineFile;
import java.util.Optional;

/**
 * This broker's flush watermark, kept on its machine and outside its data directory. Nothing within
 * a volume can show that it was restored from a snapshot, but this can. Every call blocks.
 */
public final class OffVolumeWatermark {
  private static final SingleRecordFile<FlushWatermark> FORMAT =
      new SingleRecordFile<>("off-volume-watermark", 1, Codec.of(FlushWatermark.class));

  private final MachineFile file;
  private final boolean wasFound;
  private final boolean showsRollback;

  public OffVolumeWatermark(Host host, DiskIdentity identity) {
    this.file = host.machineFile("disk-" + identity.disk());
    Optional<FlushWatermark> found = file.read().flatMap(FORMAT::decodeIfIntact);
    this.wasFound = found.isPresent();
    this.showsRollback = found.filter(identity::isBehind).isPresent();
  }

  /** Whether this machine had a watermark of the disk when this boot began. */
  public boolean wasFound() {
    return wasFound;
  }

  /** Whether the disk began this boot behind what it has flushed on this machine. */
  public boolean showsRollback() {
    return showsRollback;
  }

  public String path() {
    return file.path();
  }

  void write(FlushWatermark watermark) {
    file.write(FORMAT.encode(watermark));
  }
}
