package dev.keel.lab.traffic;

import dev.keel.lab.recording.MemberCalls;
import java.time.Duration;

/** A part that a station may play. Members belong to the group of that index in the mix. */
public sealed interface Role {
  /** A short timeout leaves records in doubt. */
  record Feeding(Duration timeout) implements Role {}

  record Posting(Courier courier, boolean named) implements Role {}

  record Billing(int group) implements Role {}

  record BillingByToken(int group) implements Role {}

  /** Like {@link BillingByToken}, but through a broker that may be any. It is owed no progress. */
  record BillingThrough(int group, MemberCalls calls) implements Role {}

  record Browsing() implements Role {}
}
