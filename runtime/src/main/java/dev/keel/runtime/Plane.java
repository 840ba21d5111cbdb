package dev.keel.runtime;

/** Which of a broker's loops serves a connection. Control traffic never queues behind records. */
public enum Plane {
  CONTROL,
  DATA,
  /** The data loop too, for the many connections that each carry little. */
  CLIENTS
}
