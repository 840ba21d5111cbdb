package dev.keel.lab.benchmark.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The range from which the system gives outgoing connections their ports. Both ends are in it. */
record EphemeralPorts(int lowest, int highest) {
  /** A new network namespace has these, whatever its host has. */
  static final EphemeralPorts LINUX_DEFAULT = new EphemeralPorts(32_768, 60_999);

  private static final EphemeralPorts IANA = new EphemeralPorts(49_152, 65_535);
  private static final Path SETTING = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  static EphemeralPorts ofThisMachine() {
    try {
      // Read by lines: the kernel gives nothing to a second read, and the file's size is 0.
      return parse(Files.readAllLines(SETTING).getFirst());
    } catch (IOException notLinux) {
      return IANA;
    }
  }

  static EphemeralPorts parse(String setting) {
    String[] ends = setting.strip().split("\\s+", -1);
    return new EphemeralPorts(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]));
  }

  boolean overlaps(int first, int last) {
    return first <= highest && lowest <= last;
  }
}
