package dev.keel.runtime;

import dev.keel.common.Bytes;
import java.util.Optional;

/**
 * A small file that belongs to the machine, and not to a broker's {@link Disk}. It is never
 * flushed, and may be lost or torn at any time. Calls block, for a bounded time, and never fail.
 */
public interface MachineFile {
  Optional<Bytes> read();

  void write(Bytes contents);

  /** Where an operator finds it. */
  String path();
}
