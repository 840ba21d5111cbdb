package dev.keel.lab.bench.crew;

import dev.keel.lab.workload.Workload;
import dev.keel.lab.workload.WorkloadFile;

/**
 * What a generator process needs in order to know the whole run. Numbers with fractions travel as
 * text.
 *
 * @param system names the contender
 * @param file the workload file's text
 */
public record Script(String system, String file, long seed, String rateFactor, String timeFactor) {
  public Workload workload() {
    return WorkloadFile.parse(file)
        .varied(seed, Double.parseDouble(rateFactor), Double.parseDouble(timeFactor));
  }

  public Script atRate(double factor) {
    return new Script(system, file, seed, Double.toString(factor), timeFactor);
  }
}
