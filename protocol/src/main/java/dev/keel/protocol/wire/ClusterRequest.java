package dev.keel.protocol.wire;

import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.Tag;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessToken;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.ContinuityProof;
import dev.keel.protocol.cluster.Departure;
import dev.keel.protocol.cluster.DiskHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.Routes;
import dev.keel.protocol.topic.NameRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests about the cluster itself. */
public sealed interface ClusterRequest<R> extends Request<R> {
  /**
   * Initializes a cluster of the brokers that have found each other, if there are enough of them.
   */
  @Tag(501)
  record Init(int expectedBrokers, int vnodes, int maxRecordBytes)
      implements ClusterRequest<ClusterView> {}

  /** Asks any broker for its view of the cluster. */
  @Tag(502)
  record View() implements ClusterRequest<ClusterView> {}

  /** Asks any broker for the way to the vnodes that own some hashes, and to some brokers. */
  @Tag(520)
  record GetRoutes(List<Long> hashes, List<DiskId> brokers) implements ClusterRequest<Routes> {
    public static final int MOST_OF_EACH = 4096;

    public GetRoutes {
      if (hashes.size() > MOST_OF_EACH || brokers.size() > MOST_OF_EACH) {
        throw KeelException.refused(
            ErrorCode.BAD_REQUEST, "Ask for at most " + MOST_OF_EACH + " routes at a time.");
      }
    }
  }

  /**
   * Asks the root's leader to put a broker on the roster, or to note its new address. It fails with
   * {@code FORBIDDEN} if the broker has been removed since it started.
   *
   * @param empty whether its disk has never been on the roster, and so holds no vote or record
   * @param startEpoch the map's epoch when this boot began
   * @param epoch of the caller's map
   * @param roster the disks on that map's roster
   */
  @Tag(503)
  record Register(Broker broker, boolean empty, long startEpoch, long epoch, List<DiskId> roster)
      implements ClusterRequest<ClusterMap>, BetweenBrokers {}

  /** Passes an {@link Init} on to the broker with the lowest disk id, which decides it. */
  @Tag(504)
  record DecideInit(Init init) implements ClusterRequest<ClusterView>, BetweenBrokers {}

  /**
   * The {@link Exchange} that comes before initialization. A broker that has a cluster refuses it.
   */
  @Tag(505)
  record PreInitExchange(GossipMessage gossip)
      implements ClusterRequest<GossipMessage>, BetweenBrokers {}

  /** SWIM's ping, which also exchanges recent member states. */
  @Tag(506)
  record Ping(GossipMessage gossip) implements ClusterRequest<GossipMessage>, BetweenBrokers {}

  /** Exchanges two brokers' whole member lists, for anti-entropy. */
  @Tag(507)
  record Exchange(GossipMessage gossip) implements ClusterRequest<GossipMessage>, BetweenBrokers {}

  /** SWIM's indirect probe: asks a broker to ping a third, which has not answered the caller. */
  @Tag(508)
  record Probe(Broker target) implements ClusterRequest<Probed>, BetweenBrokers {}

  record Probed(boolean reached) {}

  /**
   * Asks a broker to show that it reaches a quorum of the roster, which has at least so many
   * brokers.
   *
   * @param exact whether it must ping the whole roster, and may not go by its latest probes
   */
  @Tag(560)
  record CountRoster(ClusterId cluster, int brokers, boolean exact)
      implements ClusterRequest<CountRoster.Counted>, BetweenBrokers {
    /** The count began this long before the request arrived. */
    public record Counted(long ageNanos) {}
  }

  /** Asks a peer for the flush watermarks that it has seen of a disk. */
  @Tag(509)
  record GetWatermarks(ClusterId cluster, DiskId disk)
      implements ClusterRequest<GetWatermarks.PeerView>, BetweenBrokers {
    public record PeerView(BrokerId peer, List<FlushWatermark> watermarks) {}
  }

  /**
   * Has a peer compare the caller's disk with the flush watermarks that it has seen of it, and do
   * the same in return. A broker answers even before it has passed its own startup rollback check.
   *
   * @param epoch of the caller's map
   */
  @Tag(511)
  record CheckDisk(ClusterId cluster, DiskHistory history, long epoch)
      implements ClusterRequest<CheckDisk.Verdict>, BetweenBrokers {
    /**
     * What the peer found, with its own history for the caller to examine.
     *
     * @param epoch of the peer's map, or zero
     * @param sinceRemovalNanos since the peer last saw a disk leave the roster, or the highest long
     * @param onRoster whether the peer's disk is on the roster of its own map
     * @param neverHadCaller whether the peer's map is later, and has never had the caller's disk
     * @param fencedSince the epoch by which a recovery had given up the caller's disk, if the
     *     peer's watermarks show it to be that very disk; or zero
     * @param latestBoot the caller's highest that the peer has heard of
     * @param lostBoots those of which the peer last found the caller's disk to lack writes
     */
    public record Verdict(
        BrokerId peer,
        Finding finding,
        DiskHistory history,
        long epoch,
        long sinceRemovalNanos,
        boolean onRoster,
        boolean neverHadCaller,
        long fencedSince,
        @Nullable Boot latestBoot,
        List<Boot> lostBoots) {}

    public enum Finding {
      @Tag(0)
      SOUND,
      /** The caller's disk has lost writes. */
      @Tag(1)
      BEHIND,
      /**
       * So says a peer that has not passed its own check, and may be the one that does not belong.
       */
      @Tag(2)
      DISPUTED,
      /** So may have half of the roster's disks, which is too many to set aside. */
      @Tag(3)
      BEHIND_WITH_HALF,
      /** So says a peer that serves, but whose quorum rests on empty brokers. */
      @Tag(4)
      UNCONFIRMED
    }
  }

  /**
   * Asks for the map of a broker whose gossip showed a later epoch. It is refused to a disk that
   * has been rolled back, since a restored cluster must not take the map of the one that it
   * replaces. It fails with {@code CONFLICT} if a recovery has given up the caller's disk since
   * that epoch, and the map cannot be given yet.
   *
   * @param first whether the caller has no map. It is then given one even so, as an empty disk
   *     would be: without a roster it could never check its disk
   * @param epoch of the caller's map
   * @param ofAStranger whether that map has no record of the peer, which a restore may have missed
   */
  @Tag(510)
  record PullMap(DiskHistory history, boolean first, long epoch, boolean ofAStranger)
      implements ClusterRequest<ClusterMap>, BetweenBrokers {}

  /** A stopping broker asks a peer to {@link TakeProof take} its continuity proof, and hold it. */
  @Tag(570)
  record HoldProof(Broker owner) implements ClusterRequest<Done>, BetweenBrokers {}

  /**
   * Asks for a disk's continuity proof, which the callee deletes before it replies. It fails with
   * {@code CONFLICT} if the callee has none to give.
   */
  @Tag(571)
  record TakeProof(DiskId disk, BrokerId taker)
      implements ClusterRequest<ContinuityProof>, BetweenBrokers {}

  /**
   * Asks any broker to make some absent disks count as empty, for good, and to tell the others.
   * Without {@code acceptLoss} it only checks that it could.
   */
  @Tag(572)
  record GiveUp(List<DiskId> disks, boolean acceptLoss) implements ClusterRequest<Done> {}

  /** Tells a broker of a {@link GiveUp}. It answers once that is on its disk. */
  @Tag(573)
  record NoteGivenUp(ClusterId cluster, List<DiskId> disks)
      implements ClusterRequest<Done>, BetweenBrokers {}

  /** Asks the root's leader to raise the feature level to at least {@code level}. */
  @Tag(530)
  record RaiseFeatureLevel(int level) implements ClusterRequest<ClusterMap> {}

  /** Asks the root's leader for the latest map, after a ReadIndex round. */
  @Tag(540)
  record ReadMap() implements ClusterRequest<ClusterMap> {}

  /**
   * Asks the root's leader to drain or remove a broker, or with no departure, to stop doing so.
   * Nothing changes unless the map still has that {@code epoch}, so a late resend cannot undo a
   * later order.
   */
  @Tag(541)
  record SetDeparture(DiskId disk, @Nullable Departure departure, long epoch)
      implements ClusterRequest<ClusterMap> {}

  /**
   * Asks the root's leader for a new access token. It succeeds too if one has this hash already.
   *
   * @param created the latest id that the caller has seen. The request fails with {@code CONFLICT}
   *     once a later token has been revoked, so a late resend cannot undo a revocation
   */
  @Tag(550)
  record CreateAccessToken(AccessPolicy policy, Bytes hash, long created)
      implements ClusterRequest<AccessToken> {}

  /** Asks the root's leader to revoke an access token. It succeeds too if that has been done. */
  @Tag(551)
  record RevokeAccessToken(long id, String name) implements ClusterRequest<Done> {
    public RevokeAccessToken {
      NameRules.require("token", name);
    }
  }

  /**
   * Asks the root's leader for a page of the access tokens with higher ids, after a ReadIndex
   * round.
   */
  @Tag(552)
  record ListAccessTokens(long after) implements ClusterRequest<AccessList.Update> {}
}
