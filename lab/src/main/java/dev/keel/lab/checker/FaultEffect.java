package dev.keel.lab.checker;

/** The effect of a fault on its victims, as a history records it for the checker. */
public enum FaultEffect {
  /** Killed or stopped, until it serves again. */
  DOWN,
  /** Down, and without what it had not flushed. */
  UNPLUGGED,
  PAUSED,
  /** Cut off from all the others, both ways. */
  CUT_OFF,
  /** A disk that is wiped, rolled back, rotten or full, until the repair is complete. */
  DISK,
  /** A clock that drifts or stands still, so that timers are wrong too. */
  CLOCK,
  /** A jump of the time of day, which leaves timers alone. */
  TIME_OF_DAY,
  /** Anything else that slows or loses messages or work, such as a cut in one direction. */
  HINDERED;

  boolean isWrongClock() {
    return this == CLOCK || this == TIME_OF_DAY;
  }

  /** Whether the victim is simply gone, as far as the others can tell. */
  boolean isLoss() {
    return this == DOWN || this == UNPLUGGED || this == PAUSED || this == CUT_OFF;
  }
}
