package dev.keel.lab.benchmark.age;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;

/**
 * What {@code keel-lab age} measures. docs/storage.md defines each figure.
 *
 * @param longestTurnCpuMs the longest turn without the time for which its thread did not run
 * @param wrongReads reads that failed, or gave other records than were written
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record AgeFigures(
    int days,
    int sortedFiles,
    long copies,
    long heapMib,
    long openFiles,
    double longestTurnMs,
    double longestTurnCpuMs,
    double restartS,
    double coldReadMs,
    double deletionS,
    long checkpointsDuringDeletion,
    long refused,
    long wrongReads) {

  public boolean showsBreach() {
    return refused + wrongReads > 0;
  }
}
