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
 * The unreadable spans found so far in each sorted file. A damaged file stays, since the rest of it
 * can be read, until no live version can have records in those spans.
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

  /** Whether rewriting a file without its unreadable spans would lose no live record. */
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
