package dev.keel.storage;

import dev.keel.runtime.Loop;
import dev.keel.storage.sorted.DamagedRegion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Passes reports of damaged files from the loop that found the damage to the loops that repair it.
 * Any loop may report.
 */
final class DamageNotifier {
  private final List<Consumer<DamagedRegion>> sortedFileListeners = new ArrayList<>();
  private final List<LongConsumer> journalFileListeners = new ArrayList<>();

  void onSortedFile(Loop loop, Consumer<DamagedRegion> listener) {
    sortedFileListeners.add(damage -> loop.execute(() -> listener.accept(damage)));
  }

  void onJournalFile(Loop loop, LongConsumer listener) {
    journalFileListeners.add(number -> loop.execute(() -> listener.accept(number)));
  }

  void reportSortedFile(DamagedRegion damage) {
    sortedFileListeners.forEach(listener -> listener.accept(damage));
  }

  void reportJournalFile(long number) {
    journalFileListeners.forEach(listener -> listener.accept(number));
  }
}
