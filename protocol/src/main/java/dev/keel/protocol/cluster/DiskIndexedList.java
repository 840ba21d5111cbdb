package dev.keel.protocol.cluster;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable list that finds an element by its disk id in constant time. */
class DiskIndexedList<T> extends AbstractList<T> implements RandomAccess {
  private final List<T> elements;
  private final Map<DiskId, T> byDisk;

  DiskIndexedList(List<T> elements, Function<T, DiskId> diskOf) {
    this.elements = List.copyOf(elements);
    this.byDisk = HashMap.newHashMap(elements.size());
    elements.forEach(element -> byDisk.put(diskOf.apply(element), element));
  }

  /** Like {@link List#copyOf}, it does not copy a list that is already of this kind. */
  static DiskIndexedList<DiskId> ofDisks(List<DiskId> disks) {
    return disks instanceof DiskIndexedList<DiskId> indexed
        ? indexed
        : new DiskIndexedList<>(disks, disk -> disk);
  }

  final @Nullable T find(DiskId disk) {
    return byDisk.get(disk);
  }

  @Override
  public final T get(int index) {
    return elements.get(index);
  }

  @Override
  public final int size() {
    return elements.size();
  }
}
