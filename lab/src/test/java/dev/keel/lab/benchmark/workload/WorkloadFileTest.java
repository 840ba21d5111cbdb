package dev.keel.lab.benchmark.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.keel.lab.fault.FaultKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
  private static final String PHASES =
      "\"phases\": [{\"seconds\": 1, \"rate\": 2}, {\"seconds\": 3, \"rate\": 4}]";

  @Test
  void everyShippedFileParsesAndGivesAPopulation() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../workloads"))) {
      List<Path> shipped = files.filter(file -> file.toString().endsWith(".json")).toList();

      assertThat(shipped).hasSizeGreaterThanOrEqualTo(9);
      for (Path file : shipped) {
        Workload workload = WorkloadFile.parse(Files.readString(file));
        assertThat(Population.of(workload).groups()).as("%s", file).hasSize(workload.groups());
      }
    }
  }

  @Test
  void whatIsLeftOutHasItsDefault() {
    Workload workload = WorkloadFile.parse("{" + PHASES + ", \"faults\": [{\"at_s\": 2}]}");

    assertThat(workload)
        .isEqualTo(
            new Workload(
                "",
                1,
                3,
                1,
                1,
                1,
                WeightedValues.of(1),
                WeightedValues.of(1),
                1,
                0,
                0,
                1000,
                0,
                1,
                0,
                WeightedValues.of(256),
                WeightedValues.of(1),
                5000,
                0,
                0,
                0,
                List.of(new Phase(1, 2, 0, 0, false), new Phase(3, 4, 0, 0, false)),
                List.of(
                    new ScheduledFault(2, FaultKind.KILL, ScheduledFault.Target.RANDOM, 1, 0))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "topcis": 5                                     | Unknown field 'topcis'
      "faults": [{"at_s": 1, "until_s": 2}]           | Unknown field 'until_s' in faults[0]
      "faults": [{"at_s": 1, "kind": "melt"}]         | not 'melt'
      "faults": [{"at_s": 1, "target": "oldest"}]     | not 'oldest'
      "faults": [{"kind": "kill"}]                    | at_s
      "faults": [{"at_s": 2}, {"at_s": 1}]            | in order of time
      "faults": [{"at_s": 1, "target": "previous"}]   | first target
      "faults": [{"at_s": 1, "count": 4}]             | count
      "topics": 1.5                                   | topics
      "topics": null                                  | topics
      "topics": 1, "topics": 2                        | Duplicate field 'topics'
      "topics_per_group": 2                           | topics_per_group
      "record_bytes": [[31, 1]]                       | record_bytes
      "members": [[1, 0]]                             | members
      "burst": [1, 2]                                 | burst
      "slow_share": 0.6, "late_share": 0.6            | late_share
      "seed": "one"                                   | seed
      """)
  void whatIsUnknownOrWrongIsRejectedByName(String fields, String message) {
    assertRejected("{" + PHASES + ", " + fields + "}", message);
  }

  @Test
  void phasesAreHeldToTheSameRules() {
    assertRejected("{\"phases\": [{\"seconds\": 1, \"rate\": 1}]}", "two or more");
    assertRejected("{" + PHASES.replace("4}", "4, \"ramp\": 1}") + "}", "'ramp' in phases[1]");
  }

  @Test
  void nothingMayFollowTheObject() {
    assertRejected("{" + PHASES + "} {\"topics\": 2}", "not valid JSON");
  }

  private static void assertRejected(String json, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WorkloadFile.parse(json))
        .withMessageContaining(message);
  }
}
