package dev.keel.lab.cluster.process.grpc;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** How to run a program that uses one of the clients in {@code clients/}. */
enum ClientRuntime {
  PYTHON,
  NODE;

  static final Path HOME = Path.of(System.getProperty("keel.home"));

  /** The name of its directory, and the start of the name of its page. */
  String id() {
    return name().toLowerCase(Locale.ROOT);
  }

  Map<String, String> environment(String servers) {
    return switch (this) {
      case PYTHON ->
          Map.of(
              "KEEL_GRPC",
              servers,
              "PYTHONPATH",
              directory().toString(),
              "PYTHONDONTWRITEBYTECODE",
              "1");
      case NODE -> Map.of("KEEL_GRPC", servers);
    };
  }

  List<String> driver() {
    return switch (this) {
      case PYTHON -> List.of("/usr/bin/python3", directory().resolve("tests/driver.py").toString());
      case NODE -> List.of("node", directory().resolve("tests/driver.js").toString());
    };
  }

  List<String> commandFor(String program) {
    return switch (this) {
      case PYTHON -> List.of("/usr/bin/python3", "-u", "-c", program);
      case NODE -> List.of("node", "--input-type=module", "-e", program);
    };
  }

  /** What the page calls its samples' language. */
  String fence() {
    return switch (this) {
      case PYTHON -> "python";
      case NODE -> "js";
    };
  }

  Path directory() {
    return HOME.resolve("clients").resolve(id());
  }
}
