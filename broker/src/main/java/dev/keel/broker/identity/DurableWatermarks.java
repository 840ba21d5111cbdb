package dev.keel.broker.identity;

import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.result.Callback;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The peers' flush watermarks, for the data loop. */
public interface DurableWatermarks {
  /** The last that this loop has received from a disk. */
  @Nullable FlushWatermark lastOf(DiskId peer);

  /** Flushes these, and all that have been received so far. It fails if the disk is full. */
  void save(List<FlushWatermark> relayed, Callback<Done> done);
}
