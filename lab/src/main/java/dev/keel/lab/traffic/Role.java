package dev.keel.lab.traffic;

import java.time.Duration;

/** A part that a station may play. Members belong to the group of that index in the mix. */
public sealed interface Role {
  /** A short timeout leaves records in doubt. */
  record Feeding(Duration timeout) implements Role {}

  record Billing(int group) implements Role {}

  record BillingByToken(int group) implements Role {}

  record Browsing() implements Role {}
}
