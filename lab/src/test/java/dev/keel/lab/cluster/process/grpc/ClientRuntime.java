package dev.keel.lab.cluster.process.grpc;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** How to run a program that uses one of the clients in {@code clients/}. */
public enum ClientRuntime {
  PYTHON,
  NODE;

  static final Path HOME = Path.of(System.getProperty("keel.home"));

  /** The name of its directory, and the start of the name of its page. */
  public String id() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Map<String, String> environment(String servers) {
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

  /** Runs a program in the client's directory of tests. */
  public List<String> script(String name) {
    return switch (this) {
      case PYTHON ->
          List.of("/usr/bin/python3", directory().resolve("tests/" + name + ".py").toString());
      case NODE -> List.of("node", directory().resolve("tests/" + name + ".js").toString());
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
