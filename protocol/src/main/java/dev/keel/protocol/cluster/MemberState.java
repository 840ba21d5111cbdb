package dev.keel.protocol.cluster;

import dev.keel.protocol.Tag;
import org.jspecify.annotations.Nullable;

/**
 * One broker's entry in SWIM's member list.
 *
 * @param http where it serves HTTP, if it does
 * @param incarnation raised only by the broker itself, to supersede all earlier gossip about it
 * @param initializing whether it has begun to initialize a cluster, which it may have finished
 *     unseen
 * @param tenure null until the broker has settled it
 */
public record MemberState(
    Broker broker,
    Boot boot,
    @Nullable Address http,
    long incarnation,
    Health health,
    boolean initializing,
    BrokerCondition condition,
    @Nullable Tenure tenure) {

  /** Within one incarnation, a later constant supersedes an earlier one. */
  public enum Health {
    @Tag(0)
    ALIVE,
    @Tag(1)
    SUSPECT,
    @Tag(2)
    DEAD
  }

  public DiskId disk() {
    return broker.disk();
  }

  public Address address() {
    return broker.address();
  }

  /** A suspect still counts as up. */
  public boolean isUp() {
    return health != Health.DEAD;
  }

  public boolean supersedes(MemberState other) {
    return incarnation != other.incarnation
        ? incarnation > other.incarnation
        : health.compareTo(other.health) > 0;
  }

  public MemberState with(Health newHealth) {
    return new MemberState(
        broker, boot, http, incarnation, newHealth, initializing, condition, tenure);
  }

  public MemberState withIncarnation(long newIncarnation, boolean nowInitializing) {
    return new MemberState(
        broker, boot, http, newIncarnation, Health.ALIVE, nowInitializing, condition, tenure);
  }

  /** The state by which a broker announces that its condition has changed. */
  public MemberState withCondition(BrokerCondition changed) {
    return new MemberState(
        broker, boot, http, incarnation + 1, Health.ALIVE, initializing, changed, tenure);
  }

  /** The state by which a broker announces the tenure in which it will serve. */
  public MemberState withTenure(Tenure settled) {
    return new MemberState(
        broker, boot, http, incarnation + 1, Health.ALIVE, initializing, condition, settled);
  }

  public BrokerLiveness liveness() {
    return new BrokerLiveness(
        disk(), boot, address(), isUp(), http, condition, health == Health.SUSPECT, tenure);
  }
}
