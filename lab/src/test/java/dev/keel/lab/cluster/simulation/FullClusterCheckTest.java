package dev.keel.lab.cluster.simulation;

import dev.keel.lab.cluster.harness.SimCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullClusterCheckTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aFullClusterWithMuchMetadataCanBeEmptiedAfterARestart(int seed) {
    new FullClusterCheck(new SimCluster(seed)).run();
  }
}
