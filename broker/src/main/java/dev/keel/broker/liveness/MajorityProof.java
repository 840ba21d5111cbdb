package dev.keel.broker.liveness;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The time until which this broker may rely on not being in a minority. The control loop extends
 * it, and both loops read it for each request, since a stalled control loop can send no message.
 *
 * <p>It is no lease: it only bounds how late a minority refuses, and no answer's rightness rests on
 * it.
 */
public final class MajorityProof {
  /** The promised time within which a minority refuses. */
  static final Duration VALID_FOR = Duration.ofSeconds(5);

  public static final Failure EXPIRED =
      Failure.refused(
          ErrorCode.UNAVAILABLE,
          "The broker has not heard from half of the cluster lately: try again.");

  /** Empty while no proof is needed. */
  private volatile OptionalLong expiryNanos = OptionalLong.empty();

  private final AtomicInteger absences = new AtomicInteger();

  /** Null while the roster is so small that a second replica is a quorum. */
  private volatile @Nullable Quorum quorumToAsk;

  @Nullable Quorum quorumToAsk() {
    return quorumToAsk;
  }

  void setQuorumToAsk(@Nullable Quorum quorum) {
    quorumToAsk = quorum;
  }

  /** Any loop of this broker may ask. */
  public boolean hasExpired(long nowNanos) {
    OptionalLong expiry = expiryNanos;
    return expiry.isPresent() && nowNanos - expiry.getAsLong() >= 0;
  }

  /** How often the proof has been renewed after it had been expired for as long as it is valid. */
  public int absences() {
    return absences.get();
  }

  void extendTo(long nanos) {
    if (hasExpired(nanos - 2 * VALID_FOR.toNanos())) {
      absences.incrementAndGet();
    }
    if (expiryNanos.isEmpty() || nanos - expiryNanos.getAsLong() > 0) {
      expiryNanos = OptionalLong.of(nanos);
    }
  }

  boolean isWaived() {
    return expiryNanos.isEmpty();
  }

  void waive() {
    expiryNanos = OptionalLong.empty();
  }
}
