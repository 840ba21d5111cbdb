package dev.keel.storage.sorted;

import dev.keel.runtime.Disk;
import dev.keel.storage.format.Pass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One reading of every block and page of the files that were on the shelf when it began. Nothing
 * records how far it has got. Instead it begins at a random file, so that a broker that restarts
 * often still comes to them all.
 */
public final class ShelfScrub implements Pass {
  private static final int WINDOWS_PER_STEP = 8;

  private final Disk disk;
  private final Supplier<Shelf> shelf;
  private final Consumer<Damage> onDamage;
  private final Deque<SortedFile> files;
  private @Nullable OpenFile opened;
  private OpenFile.@Nullable Walk walk;
  private long unreadBytes;

  public ShelfScrub(
      Disk disk, Supplier<Shelf> shelf, RandomGenerator random, Consumer<Damage> onDamage) {
    this.disk = disk;
    this.shelf = shelf;
    this.onDamage = onDamage;
    List<SortedFile> all = new ArrayList<>(shelf.get().files());
    Collections.rotate(all, random.nextInt(Integer.MAX_VALUE));
    this.files = new ArrayDeque<>(all);
  }

  @Override
  public boolean step(int bytes) {
    for (long left = bytes; left > 0 && !files.isEmpty(); ) {
      SortedFile file = files.element();
      if (!shelf.get().has(file)) {
        finishFile();
      } else if (walk == null) {
        opened = new OpenFile(disk::openUncached, file, onDamage);
        walk = opened.scan(bytes / WINDOWS_PER_STEP);
        unreadBytes = file.bytes();
      } else if (walk.hasBlock()) {
        long sweptBefore = walk.sweptBytes();
        var unused = walk.contents();
        left -= Math.max(walk.block().length(), walk.sweptBytes() - sweptBefore);
        unreadBytes -= walk.block().length();
        walk.advance();
      } else {
        // Blocks that a damaged index hides count too, so that alarms come no faster than reads.
        left -= unreadBytes;
        finishFile();
      }
    }
    return !files.isEmpty();
  }

  private void finishFile() {
    if (opened != null) {
      opened.close();
    }
    opened = null;
    walk = null;
    files.remove();
  }
}
