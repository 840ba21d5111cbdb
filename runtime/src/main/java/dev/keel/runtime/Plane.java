package dev.keel.runtime;

/**
 * The kind of a connection, which decides which of a broker's loops serves it. Control traffic
 * never queues behind records.
 */
public enum Plane {
  CONTROL,
  DATA,
  /** The data loop too, for the many connections that each carry little. */
  CLIENTS
}
