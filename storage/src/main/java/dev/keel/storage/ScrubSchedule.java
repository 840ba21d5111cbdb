package dev.keel.storage;

import dev.keel.runtime.Loop;
import dev.keel.storage.format.ScrubPass;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs scrub passes one after another at a limited rate, to find damage before the data is needed.
 */
final class ScrubSchedule {
  private static final Logger LOG = LoggerFactory.getLogger(ScrubSchedule.class);

  /** A shorter pass takes as long as one of this many steps, so that little data costs little. */
  private static final int MIN_STEPS = 256;

  private final Loop loop;
  private final String subject;
  private final Supplier<ScrubPass> passes;
  private final int stepBytes;
  private final Duration pause;

  ScrubSchedule(Loop loop, StorageSettings settings, String subject, Supplier<ScrubPass> passes) {
    this.loop = loop;
    this.subject = subject;
    this.passes = passes;
    this.stepBytes = settings.sorted().stepBytes();
    this.pause = Duration.ofSeconds(stepBytes).dividedBy(settings.scrubBytesPerSecond());
  }

  void start() {
    loop.schedule(pause, this::beginPass);
  }

  private void beginPass() {
    step(passes.get(), 1);
  }

  private void step(ScrubPass pass, long steps) {
    if (pass.step(stepBytes)) {
      loop.schedule(pause, () -> step(pass, steps + 1));
    } else {
      LOG.debug("The scrub has been through {}.", subject);
      loop.schedule(pause.multipliedBy(Math.max(1, MIN_STEPS - steps)), this::beginPass);
    }
  }
}
