package dev.keel.protocol.cluster;

import java.util.List;

/**
 * A running broker's fitness for work, as it reports that by gossip. It steers work away from that
 * broker, and no record's safety rests on it.
 *
 * @param stopping it has been asked to stop, and waits for its work to be taken over
 * @param slow it is somewhat slow, as every broker is when the whole cluster is overloaded
 * @param degraded its process keeps stalling, its disk or network is slow, or it is in a minority
 * @param full its disk has no free space for more records
 * @param fullForMetadata nor has it any for new topics or groups
 * @param sealSpace which seals it has space for
 * @param writeLoad what its writers take in, as {@link WriteLoads} counts it
 * @param awaited the silent disks that its replica sets wait for, since a replica that does answer
 *     may have lost writes
 * @param unsureOfRevocations it checks access tokens, and has not heard the root since it started
 */
public record BrokerCondition(
    boolean stopping,
    boolean slow,
    boolean degraded,
    boolean full,
    boolean fullForMetadata,
    int writeLoad,
    List<DiskId> awaited,
    boolean unsureOfRevocations,
    SealSpace sealSpace) {
  public static final BrokerCondition HEALTHY =
      new BrokerCondition(
          false, false, false, false, false, 0, List.of(), false, SealSpace.FOR_ALL);

  /** Of a broker that has just started, and knows only how much space it has. */
  public static BrokerCondition atStart(boolean full, SealSpace sealSpace) {
    return new BrokerCondition(
        false, false, false, full, sealSpace != SealSpace.FOR_ALL, 0, List.of(), false, sealSpace);
  }

  public BrokerCondition withDegraded(boolean isDegraded) {
    return new BrokerCondition(
        stopping,
        slow,
        isDegraded,
        full,
        fullForMetadata,
        writeLoad,
        awaited,
        unsureOfRevocations,
        sealSpace);
  }

  public BrokerCondition withAwaited(List<DiskId> disks) {
    return new BrokerCondition(
        stopping,
        slow,
        degraded,
        full,
        fullForMetadata,
        writeLoad,
        disks,
        unsureOfRevocations,
        sealSpace);
  }

  public BrokerCondition withUnsureOfRevocations(boolean unsure) {
    return new BrokerCondition(
        stopping, slow, degraded, full, fullForMetadata, writeLoad, awaited, unsure, sealSpace);
  }
}
