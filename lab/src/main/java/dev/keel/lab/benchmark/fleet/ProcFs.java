package dev.keel.lab.benchmark.fleet;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Reads a process's memory, I/O and connections from Linux's {@code /proc}. One that has gone reads
 * as empty, or zero.
 */
record ProcFs(long pid) {
  private static final String ESTABLISHED = "01";

  long peakResidentBytes() {
    return 1024 * field("status", "VmHWM:").map(Long::parseLong).orElse(0L);
  }

  long residentBytes() {
    return 1024 * field("status", "VmRSS:").map(Long::parseLong).orElse(0L);
  }

  long bytesWritten() {
    return field("io", "write_bytes:").map(Long::parseLong).orElse(0L);
  }

  boolean isStopped() {
    return field("status", "State:").filter("T"::equals).isPresent();
  }

  /** The open connections, in this process's network, that were accepted on certain ports. */
  int connections(IntPredicate isServerPort) {
    return (int)
        Stream.concat(lines("net/tcp").stream(), lines("net/tcp6").stream())
            .map(line -> line.strip().split(" ", 5))
            .filter(columns -> columns[3].equals(ESTABLISHED))
            .map(columns -> columns[1].substring(columns[1].indexOf(':') + 1))
            .filter(port -> isServerPort.test(Integer.parseInt(port, 16)))
            .count();
  }

  private Optional<String> field(String file, String name) {
    return lines(file).stream()
        .filter(line -> line.startsWith(name))
        .map(line -> line.split("\\s+", 3)[1])
        .findFirst();
  }

  private List<String> lines(String file) {
    try {
      return Files.readAllLines(Path.of("/proc/" + pid, file), StandardCharsets.ISO_8859_1);
    } catch (IOException gone) {
      return List.of();
    }
  }
}
