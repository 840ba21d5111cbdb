package dev.keel.lab.simulation;

import dev.keel.lab.sim.SimCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskDrillTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aFullClusterWithMuchMetadataCanBeEmptiedAfterARestart(int seed) {
    new FullDiskDrill(new SimCluster(seed)).run();
  }
}
