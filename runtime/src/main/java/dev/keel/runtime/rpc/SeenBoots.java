package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.wire.Frame;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The boots that last welcomed a client, by which a broker can tell it of a restore. */
final class SeenBoots {
  private final Map<DiskId, FlushWatermark> byDisk = new HashMap<>();
  private final Map<Address, FlushWatermark> byAddress = new HashMap<>();

  @Nullable FlushWatermark at(@Nullable DiskId peer, Address address) {
    return peer != null ? byDisk.get(peer) : byAddress.get(address);
  }

  /** Notes a welcome, and says whether it is the first to tell of a restore. */
  boolean note(@Nullable DiskId peer, Address address, Frame.Welcome welcome) {
    FlushWatermark boot = welcome.boot();
    if (boot == null) {
      return false;
    }
    boolean isNews = welcome.restored() && at(peer, address) != null;
    if (isNews) {
      byDisk.clear();
      byAddress.clear();
    }
    remember(peer, address, boot);
    return isNews;
  }

  void remember(@Nullable DiskId peer, Address address, FlushWatermark boot) {
    if (peer != null) {
      byDisk.put(peer, boot);
    } else {
      byDisk.putIfAbsent(boot.disk(), boot);
      byAddress.put(address, boot);
    }
  }
}
