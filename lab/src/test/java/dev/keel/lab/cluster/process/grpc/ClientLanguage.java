package dev.keel.lab.cluster.process.grpc;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** How to run a program that uses one of the clients in {@code clients/}. */
enum ClientLanguage {
  PYTHON;

  static final Path HOME = Path.of(System.getProperty("keel.home"));

  /** The name of its directory, and the start of the name of its page. */
  String id() {
    return name().toLowerCase(Locale.ROOT);
  }

  Map<String, String> environment(String servers) {
    return Map.of(
        "KEEL_GRPC", servers, "PYTHONPATH", directory().toString(), "PYTHONDONTWRITEBYTECODE", "1");
  }

  List<String> driver() {
    return List.of("/usr/bin/python3", directory().resolve("tests/driver.py").toString());
  }

  List<String> commandFor(String program) {
    return List.of("/usr/bin/python3", "-u", "-c", program);
  }

  /** What the page calls its samples' language. */
  String fence() {
    return "python";
  }

  private Path directory() {
    return HOME.resolve("clients").resolve(id());
  }
}
