package dev.keel.lab.benchmark.control;

import dev.keel.lab.benchmark.workload.Workload;
import dev.keel.lab.benchmark.workload.WorkloadFile;

/**
 * What a generator process needs in order to know the whole run. Numbers with fractions travel as
 * text.
 *
 * @param system names the system under test
 * @param file the workload file's text
 * @param certificates the directory for the certificates of a system with TLS
 */
public record RunSpec(
    String system,
    String file,
    long seed,
    String rateFactor,
    String timeFactor,
    String certificates) {
  public Workload workload() {
    return WorkloadFile.parse(file)
        .varied(seed, Double.parseDouble(rateFactor), Double.parseDouble(timeFactor));
  }

  public RunSpec atRate(double factor) {
    return new RunSpec(system, file, seed, Double.toString(factor), timeFactor, certificates);
  }
}
