package dev.keel.lab.simulation.faults;

/** The things that a nemesis can do. */
public enum Fault {
  KILL,
  POWER_CUT,
  POWER_CUT_OF_SEVERAL,
  POWER_CUT_OF_ALL,
  FAILED_FLUSH,
  PAUSE,
  /** A pause during which the machine's clocks stand still. */
  SUSPENSION,
  STUTTER,
  SLOW_MACHINE,
  SLOW_DISK,
  CLOCK_JUMP,
  CLOCK_DRIFT,
  CLOCK_STANDSTILL,
  /** One broker against all the others. */
  ISOLATION,
  PARTITION,
  ONE_WAY_PARTITION,
  /** Two machines lose each other, and nobody else. */
  CUT_PAIR,
  /** Paths are cut at random, so that nobody agrees on who is there. */
  TANGLE,
  BROKEN_CONNECTIONS,
  LOST_PACKETS,
  SLOW_NETWORK,
  /** Single connections stall, while others between the same machines carry on. */
  LATE_FRAMES,
  DUPLICATE_REQUESTS,
  CLIENT_CRASH,
  CLIENT_PAUSE,
  CLIENT_CUT,
  RESHAPE
}
