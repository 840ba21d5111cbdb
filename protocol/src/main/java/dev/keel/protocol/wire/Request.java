package dev.keel.protocol.wire;

import dev.keel.common.Done;
import dev.keel.protocol.Tag;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap.FormerDisk;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.RootRecoveryPlan;
import dev.keel.protocol.cluster.RootStatus;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.VnodeRecoveryPlan;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.codec.WireInput;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Callback;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An RPC request to a broker. Every request is safe to send again.
 *
 * @param <R> its reply
 */
public sealed interface Request<R>
    permits ClusterRequest,
        VnodeRequest,
        DataRequest,
        Request.FindLeader,
        Request.MoveReplica,
        Request.InspectRoot,
        Request.SplitVnode,
        Request.RecoverRoot,
        Request.SurveyRoot,
        Request.RecoverVnode,
        Request.Echo,
        Request.EchoRow,
        Request.Relay,
        Request.Heartbeat {
  /**
   * Asks a replica for its vnode's leader. It waits briefly for a leader of a later term than
   * {@code suspectedTerm}.
   *
   * @param sameLeader the other vnodes that the caller has cached with the suspected leader
   */
  @Tag(1)
  record FindLeader(VnodeId vnode, Term suspectedTerm, List<VnodeId> sameLeader)
      implements Request<FindLeader.Found> {
    /** {@code others} is the broker's leader hints for those vnodes. */
    public record Found(LeaderHint leader, List<LeaderHint> others) {}
  }

  /**
   * From the root's leader to that of a vnode, or to itself. It is sent until the move has ended.
   */
  @Tag(2)
  record MoveReplica(VnodeId group, ReplicaMove move)
      implements Request<ReplicaMove.Report>, BetweenBrokers {}

  /**
   * Shows that a broker can be reached. Either plane answers it at once, with the disks that its
   * map has given up after {@code epoch}.
   */
  @Tag(60)
  record Echo(long epoch) implements Request<Echo.Heard>, BetweenBrokers {
    public record Heard(List<FormerDisk> givenUp) {}
  }

  /**
   * Has a broker send an {@link Echo} to each of some others, after this has arrived. It answers
   * once {@code enough} of them have, or no more can.
   */
  @Tag(61)
  record EchoRow(List<DiskId> row, int enough, long epoch)
      implements Request<EchoRow.Reached>, BetweenBrokers {
    public record Reached(List<DiskId> disks, List<FormerDisk> givenUp) {}
  }

  @Tag(3)
  record InspectRoot() implements Request<RootStatus> {}

  /**
   * Asks the root's leader to halve a vnode's arc, and is answered once the split is complete.
   *
   * @param lastHash where the caller saw the arc end, so that a resend splits nothing again
   */
  @Tag(10)
  record SplitVnode(VnodeId vnode, long lastHash) implements Request<Done> {}

  /**
   * Asks any broker to recover a root that has no leader, or without {@code acceptLoss}, only to
   * say how it would.
   */
  @Tag(50)
  record RecoverRoot(boolean acceptLoss) implements Request<RootRecoveryPlan> {}

  /**
   * Asks a broker what it has of the root's state, beyond the caller's map and list of tokens.
   *
   * @param promise an era that it is to promise first. It refuses unless that is a new one
   */
  @Tag(51)
  record SurveyRoot(
      ClusterId cluster, @Nullable Era promise, long epoch, AccessList.@Nullable Version tokens)
      implements Request<RootRemains>, BetweenBrokers {}

  /**
   * Asks the root's leader how it would recover a vnode that has lost its majority for good.
   *
   * @param accepted a plan that it gave, to carry that out. The answer comes once the map has the
   *     order
   */
  @Tag(43)
  record RecoverVnode(VnodeId vnode, @Nullable VnodeRecoveryPlan accepted)
      implements Request<VnodeRecoveryPlan> {}

  /** Has a broker make one attempt at a leader that it can reach and the caller cannot. */
  @Tag(4)
  record Relay<R>(DiskId to, Request<R> request) implements Request<R>, BetweenBrokers {
    @Override
    public Codec<R> replyCodec() {
      return request.replyCodec();
    }
  }

  /** Keeps alive all of a client's members that it takes this broker to coordinate. */
  @Tag(5)
  record Heartbeat(List<Beat> beats) implements Request<Heartbeat.Behind> {
    /** A client with more sends several. */
    public static final int MAX_BEATS = WireInput.MAX_CLIENT_ELEMENTS / 4;

    /** {@code fetching} says that the application has polled since the last heartbeat. */
    public record Beat(MemberRef memberRef, Generation generation, boolean fetching) {
      public Beat(MemberRef memberRef, Generation generation) {
        this(memberRef, generation, false);
      }
    }

    /**
     * The members that should {@link GroupRequest.Sync}. It is only a hint, so it holds no token.
     */
    public record Behind(List<MemberRef> memberRefs) {}
  }

  /** Gives back to a callback the type that a {@code switch} on requests cannot carry along. */
  @SuppressWarnings("unchecked")
  default Callback<R> replyTo(Callback<?> done) {
    return (Callback<R>) done;
  }

  @SuppressWarnings("unchecked")
  default Codec<R> replyCodec() {
    return (Codec<R>) ReplyCodecs.BY_REQUEST.get(getClass());
  }
}
