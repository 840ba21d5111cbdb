package dev.keel.broker;

/** Stops or restarts a broker's process. Any of the broker's loops may call it. */
public interface ProcessSupervisor {
  /** The broker cannot go on, for the reason in this plain sentence. */
  void stop(String reason);

  /**
   * The disk has lost its identity or its tenure. End its host at once, and start it again on
   * another.
   */
  void restart();
}
