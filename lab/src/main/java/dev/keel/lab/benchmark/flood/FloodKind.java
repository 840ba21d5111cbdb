package dev.keel.lab.benchmark.flood;

/** The kinds of hostile connection. Each goes to every listener of every broker. */
public enum FloodKind {
  /** Random bytes, at once or after a valid greeting, on one new connection after another. */
  GARBAGE,

  /** A greeting, and then a message of 15 MiB or 1 GiB of random bytes, sent at full speed. */
  OVERSIZED,

  /** Thousands of connections that send a byte a second of a greeting, and never finish it. */
  HALF_OPEN,

  /** Thousands that greet, and then send a byte a second of a message. They come from 127.0.0.2. */
  SLOW
}
