package dev.keel.simulator;

import dev.keel.common.Bytes;
import dev.keel.runtime.MachineFile;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** A machine's files outside its disk. They outlast a process, but not a power cut. */
final class MachineFiles {
  private final Map<String, Bytes> contentsByName = new HashMap<>();

  MachineFile open(String name) {
    return new MachineFile() {
      @Override
      public Optional<Bytes> read() {
        return Optional.ofNullable(contentsByName.get(name));
      }

      @Override
      public void write(Bytes contents) {
        contentsByName.put(name, contents);
      }

      @Override
      public String path() {
        return name;
      }
    };
  }

  void loseAll() {
    contentsByName.clear();
  }
}
