package dev.keel.lab.cluster.traffic;

import dev.keel.lab.checker.recording.MemberCalls;
import java.time.Duration;

/**
 * A kind of client that a {@link ClientProcess} may run. Members belong to the group of that index
 * in the mix.
 */
public sealed interface ClientRole {
  /** A short timeout leaves records in doubt. */
  record Feeding(Duration timeout) implements ClientRole {}

  record Posting(ExternalPublisher externalPublisher, boolean named) implements ClientRole {}

  /** Named producers, each of which takes over from one that has finished or timed out. */
  record Resuming(Duration timeout) implements ClientRole {}

  record Billing(int group) implements ClientRole {}

  /** Like {@link Billing}, but the library polls and commits, and runs a handler. */
  record Subscribing(int group) implements ClientRole {}

  record BillingByToken(int group) implements ClientRole {}

  /** Like {@link BillingByToken}, but through a broker that may be any. It is owed no progress. */
  record BillingThrough(int group, MemberCalls calls) implements ClientRole {}

  record Browsing() implements ClientRole {}
}
