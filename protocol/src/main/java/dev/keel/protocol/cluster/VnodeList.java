package dev.keel.protocol.cluster;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** A {@link Ring}'s vnodes. Each leader looks its own up at every tick, so that is no search. */
final class VnodeList extends AbstractList<Vnode> implements RandomAccess {
  private final List<Vnode> vnodes;

  // Derived on first use, since most rings are only compared. Threads that race derive equal ones.
  private volatile @Nullable Map<VnodeId, Vnode> byId;

  private VnodeList(List<Vnode> vnodes) {
    this.vnodes = List.copyOf(vnodes);
  }

  /** Like {@link List#copyOf}, it does not copy a list that is already of this kind. */
  static VnodeList of(List<Vnode> vnodes) {
    return vnodes instanceof VnodeList indexed ? indexed : new VnodeList(vnodes);
  }

  @Nullable Vnode find(VnodeId id) {
    Map<VnodeId, Vnode> known = byId;
    if (known == null) {
      known = HashMap.newHashMap(vnodes.size());
      for (Vnode vnode : vnodes) {
        known.putIfAbsent(vnode.id(), vnode);
      }
      byId = known;
    }
    return known.get(id);
  }

  @Override
  public Vnode get(int index) {
    return vnodes.get(index);
  }

  @Override
  public int size() {
    return vnodes.size();
  }
}
