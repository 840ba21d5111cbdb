package dev.keel.runtime;

/**
 * One process: its loops and its network. An exception that escapes a task of any of its loops is
 * fatal to all of them.
 */
public interface Host {
  /**
   * Starts a loop. A loop that uses the {@link Disk} blocks, so it should own no connections.
   *
   * @param name for thread dumps and traces
   */
  Loop newLoop(String name);

  Network network();
}
