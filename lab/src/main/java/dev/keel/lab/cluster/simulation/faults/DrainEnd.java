package dev.keel.lab.cluster.simulation.faults;

/** How a simulated operator's drain ended. */
public enum DrainEnd {
  CANCELLED,
  REMOVED
}
