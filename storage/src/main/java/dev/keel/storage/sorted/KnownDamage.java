package dev.keel.storage.sorted;

import dev.keel.storage.catalog.SegmentCatalog;
import dev.keel.storage.catalog.UnreadableSpan;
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
final class KnownDamage {
  private static final Logger LOG = LoggerFactory.getLogger(KnownDamage.class);

  private final SegmentCatalog catalog;
  private final Map<Long, Set<UnreadableSpan>> unreadableByFile = new HashMap<>();

  KnownDamage(SegmentCatalog catalog) {
    this.catalog = catalog;
  }

  void add(DamagedRegion damage) {
    Set<UnreadableSpan> unreadableSpans =
        unreadableByFile.computeIfAbsent(damage.file(), absent -> new LinkedHashSet<>());
    if (unreadableSpans.isEmpty()) {
      LOG.warn("{} What it held will be copied from other replicas.", damage.message());
    }
    unreadableSpans.add(damage.unreadableSpan());
  }

  /** Whether nothing would be lost by writing a file again without the holes known in it. */
  boolean isHarmless(SortedFile file) {
    return unreadableByFile.getOrDefault(file.number(), Set.of()).stream()
        .allMatch(unreadableSpan -> catalog.versionsTouchedBy(unreadableSpan).isEmpty());
  }

  void onRetired(SortedFile file) {
    unreadableByFile.remove(file.number());
    if (file.damaged()) {
      LOG.info("The damaged file {} has been replaced.", file.name());
    }
  }
}
