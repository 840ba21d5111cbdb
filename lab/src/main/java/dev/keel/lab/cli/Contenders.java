package dev.keel.lab.cli;

import dev.keel.lab.bench.kafka.KafkaContender;
import dev.keel.lab.bench.keel.KeelContender;
import dev.keel.lab.bench.system.Contender;
import java.nio.file.Path;

/** The systems that can be measured, by name. */
final class Contenders {
  private Contenders() {}

  static Contender named(String name) {
    return switch (name) {
      case "keel" -> new KeelContender(Path.of(System.getProperty("keel.home", ".")));
      case "kafka" -> new KafkaContender(false);
      case "kafka-flush" -> new KafkaContender(true);
      default ->
          throw new IllegalArgumentException(
              "There is no system '" + name + "': choose keel, kafka or kafka-flush.");
    };
  }
}
