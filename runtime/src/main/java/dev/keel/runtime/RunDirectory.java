package dev.keel.runtime;

import dev.keel.common.Bytes;
import java.util.Optional;

/**
 * A few small files in the machine's memory. They outlast a process, but not a reboot, and no
 * snapshot of a volume contains them. Any thread may call, and no call waits for a device.
 */
public interface RunDirectory {
  /** For a machine that has no file system in memory. It keeps nothing. */
  RunDirectory NONE =
      new RunDirectory() {
        @Override
        public Optional<Bytes> read(String name) {
          return Optional.empty();
        }

        @Override
        public void write(String name, Bytes contents) {}

        @Override
        public void delete(String name) {}
      };

  Optional<Bytes> read(String name);

  /** A file's contents always have one length, so that a kill leaves the old ones or the new. */
  void write(String name, Bytes contents);

  void delete(String name);
}
