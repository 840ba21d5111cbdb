package dev.keel.lab.history;

/** What a fault does to its victims. */
public enum Harm {
  /** Killed, stopped or without power, until it runs again. */
  DOWN,
  PAUSED,
  /** Cut off from all the others, both ways. */
  CUT_OFF,
  /** A disk that is wiped, rolled back, rotten or full, until the repair is complete. */
  DISK,
  /** A clock that jumps, drifts or stands still. */
  CLOCK,
  /** Anything else that slows or loses messages or work, such as a cut in one direction. */
  HINDERED
}
