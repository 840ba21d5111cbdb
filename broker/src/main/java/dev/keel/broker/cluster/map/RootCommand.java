package dev.keel.broker.cluster.map;

import dev.keel.protocol.Tag;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.ClusterRequest;
import org.jspecify.annotations.Nullable;

/** A change to the root group's state. Each answers with the map as it then stands. */
public sealed interface RootCommand {
  /**
   * Gives the root the cluster's initial map, or a later one than it has; a repeat changes nothing.
   * It goes through the log because the replicas' own copies of the map may differ when they start.
   */
  @Tag(1)
  record Initialize(ClusterMap map) implements RootCommand {}

  /**
   * Adds a broker to the roster, or notes its new address.
   *
   * @param replaces the disk that held the broker's id, which the leader found to be gone
   * @param startEpoch the map's epoch when the broker's boot began
   */
  @Tag(2)
  record RegisterBroker(Broker broker, @Nullable DiskId replaces, long startEpoch)
      implements RootCommand {}

  /**
   * A compare-and-set: replaces the map by that of the next epoch, and fails if the epoch has
   * changed since.
   */
  @Tag(3)
  record ReplaceMap(ClusterMap next) implements RootCommand {}

  /**
   * Follows a jump in the terms, and so entries that may have been lost. It raises the epoch beyond
   * those of their maps.
   */
  @Tag(5)
  record SkipEpochs() implements RootCommand {}

  /** Raises the feature level to at least {@code level}, if every serving broker can speak that. */
  @Tag(10)
  record RaiseFeatureLevel(int level) implements RootCommand {}

  /** An operator's order to drain or remove a broker, or to stop doing so. */
  @Tag(4)
  record OrderDeparture(ClusterRequest.SetDeparture order) implements RootCommand {}

  @Tag(20)
  record CreateToken(ClusterRequest.CreateAccessToken request) implements RootCommand {}

  @Tag(21)
  record RevokeToken(ClusterRequest.RevokeAccessToken request) implements RootCommand {}

  /** Takes in what an earlier root committed, and gossip has brought since its recovery. */
  @Tag(22)
  record MergeTokens(AccessList.Update update) implements RootCommand {}

  /** The state with which a recovered root begins. */
  @Tag(30)
  record Recover(ClusterMap map, AccessList tokens) implements RootCommand {}
}
