package dev.keel.broker.access;

import dev.keel.common.Bytes;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Loop;
import dev.keel.runtime.access.Authenticator;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Revocations that were heard before both brokers had passed their startup checks. A restore may
 * have taken them back, so they are neither saved nor passed on. But the sender may be the only one
 * to know of them, so their tokens are suspended until the root says which it has revoked.
 */
final class UnconfirmedRevocations {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** How long a stream that is open already may go on without the root's word. */
  private static final Duration STREAM_GRACE = Duration.ofSeconds(5);

  private record Report(Boot boot, Bytes revoked) {}

  private final Authenticator authenticator;
  private final Loop loop;

  /** Gossip repeats a report, and one that the root has denied must not count again. */
  private final Map<BrokerId, Report> lastReports = new HashMap<>();

  private final BitSet suspended = new BitSet();
  private long reports;
  private boolean asking;

  UnconfirmedRevocations(Authenticator authenticator, Loop loop) {
    this.authenticator = authenticator;
    this.loop = loop;
  }

  void hear(MemberState sender, Bytes revoked, Consumer<Callback<AccessList.Update>> askRoot) {
    var report = new Report(sender.boot(), revoked);
    if (report.equals(lastReports.put(sender.broker().id(), report))) {
      return;
    }
    reports++;
    suspended.or(BitSet.valueOf(revoked.buffer()));
    authenticator.suspend(suspended);
    loop.schedule(STREAM_GRACE, authenticator::endSuspendedSessions);
    if (!asking) {
      asking = true;
      confirm(askRoot);
    }
  }

  /** The root's answer says nothing of a report that came after the question. */
  private void confirm(Consumer<Callback<AccessList.Update>> askRoot) {
    long askedAfter = reports;
    askRoot.accept(
        answer -> {
          if (answer instanceof Result.Ok<AccessList.Update>(var list) && reports == askedAfter) {
            asking = false;
            suspended.and(BitSet.valueOf(list.revoked().buffer()));
            authenticator.suspend(suspended);
          } else {
            loop.schedule(RETRY_DELAY, () -> confirm(askRoot));
          }
        });
  }
}
