package dev.keel.lab.cli;

import dev.keel.lab.benchmark.kafka.KafkaSystem;
import dev.keel.lab.benchmark.keel.KeelSystem;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import java.nio.file.Path;

/** The systems that can be measured, by name. */
final class SystemsUnderTest {
  private SystemsUnderTest() {}

  static SystemUnderTest named(String name) {
    return switch (name) {
      case "keel" -> new KeelSystem(Path.of(System.getProperty("keel.home", ".")));
      case "kafka" -> new KafkaSystem(false);
      case "kafka-flush" -> new KafkaSystem(true);
      default ->
          throw new IllegalArgumentException(
              "There is no system '" + name + "': choose keel, kafka or kafka-flush.");
    };
  }
}
