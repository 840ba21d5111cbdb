package dev.keel.lab.cli;

import dev.keel.lab.benchmark.control.RunSpec;
import dev.keel.lab.benchmark.kafka.KafkaSystem;
import dev.keel.lab.benchmark.keel.KeelSystem;
import dev.keel.lab.benchmark.keel.LabTls;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The systems that can be measured, by name. */
final class SystemsUnderTest {
  private SystemsUnderTest() {}

  static SystemUnderTest keel(@Nullable LabTls tls) {
    return new KeelSystem(Path.of(System.getProperty("keel.home", ".")), tls);
  }

  static SystemUnderTest of(RunSpec runSpec) {
    String name = runSpec.system();
    return switch (name) {
      case "keel" -> keel(null);
      case "keel-tls" -> keel(new LabTls(Path.of(runSpec.certificates())));
      case "kafka" -> new KafkaSystem(false);
      case "kafka-flush" -> new KafkaSystem(true);
      default ->
          throw new IllegalArgumentException(
              "There is no system '" + name + "': choose keel, keel-tls, kafka or kafka-flush.");
    };
  }
}
