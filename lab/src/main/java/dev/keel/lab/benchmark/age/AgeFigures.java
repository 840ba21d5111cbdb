package dev.keel.lab.benchmark.age;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;

/**
 * What {@code keel-lab age} measures. docs/storage.md defines each figure.
 *
 * @param sealedSegments those in the vnode's metadata
 * @param storageHeapMib the storage engine's live heap, without the vnode's snapshot
 * @param longestTurnCpuMs the longest turn without the time for which its thread did not run
 * @param wrongReads reads that failed, or gave other records than were written
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record AgeFigures(
    int days,
    int sortedFiles,
    long copies,
    long sealedSegments,
    long heapMib,
    long storageHeapMib,
    long openFiles,
    double longestTurnMs,
    double longestTurnCpuMs,
    double restartS,
    double coldReadMs,
    double expiryS,
    double deletionS,
    long checkpointsDuringDeletion,
    long refused,
    long wrongReads) {

  static AgeFigures of(AgePlan plan, BrokerStage.Figures broker, AgeProbe.Figures storage) {
    return new AgeFigures(
        plan.days(),
        storage.sortedFiles(),
        AgePlan.firstNumberOf(plan.hours()),
        (long) AgedVnodeState.TOPICS * AgedVnodeState.segmentsOfEachTopic(plan),
        broker.heapMib(),
        storage.heapMib(),
        storage.openFiles(),
        Math.max(broker.turns().longestMs(), storage.turns().longestMs()),
        Math.max(broker.turns().longestCpuMs(), storage.turns().longestCpuMs()),
        broker.restartS(),
        storage.coldReadMs(),
        broker.expiryS(),
        storage.deletionS(),
        storage.checkpointsDuringDeletion(),
        broker.refused() + storage.refused(),
        storage.wrongReads());
  }

  public boolean showsBreach() {
    return refused + wrongReads > 0;
  }
}
