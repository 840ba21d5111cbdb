package dev.keel.storage.sorted;

import dev.keel.storage.catalog.Catalog;
import dev.keel.storage.catalog.Hole;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The damage that is known in the files on the shelf. A damaged file stays as it is, for what can
 * still be read of it, until nothing that is live can be in its holes.
 */
final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

  private final Catalog catalog;
  private final Map<Long, Set<Hole>> holesByFile = new HashMap<>();

  Quarantine(Catalog catalog) {
    this.catalog = catalog;
  }

  void add(Damage damage) {
    Set<Hole> holes = holesByFile.computeIfAbsent(damage.file(), absent -> new LinkedHashSet<>());
    if (holes.isEmpty()) {
      LOG.warn("{} What it held will be copied from other replicas.", damage.message());
    }
    holes.add(damage.hole());
  }

  /** Whether nothing would be lost by writing a file again without the holes known in it. */
  boolean isHarmless(SortedFile file) {
    return holesByFile.getOrDefault(file.number(), Set.of()).stream()
        .allMatch(hole -> catalog.editionsTouchedBy(hole).isEmpty());
  }

  void onRetired(SortedFile file) {
    holesByFile.remove(file.number());
    if (file.damaged()) {
      LOG.info("The damaged file {} has been replaced.", file.name());
    }
  }
}
