package dev.keel.storage.journal;

import java.util.function.LongConsumer;

/**
 * How many units the journal has flushed. Any thread may call, and the callbacks run on the
 * journal's loop.
 */
public interface FlushProgress {
  /** Gives the present count, and each later one before any writer hears of that flush. */
  void watch(LongConsumer flushed, Runnable begun);

  /** Flushes nothing more, for good. */
  void stop(Runnable stopped);
}
