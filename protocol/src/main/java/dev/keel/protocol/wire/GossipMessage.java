package dev.keel.protocol.wire;

import dev.keel.common.Bytes;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.MemberState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The gossip that is piggybacked on every probe between brokers, and on its reply.
 *
 * @param cluster the sender's, or null if it has none yet
 * @param epoch of the sender's map, or zero
 * @param accessVersion of the sender's list of access tokens, unless that is empty
 * @param accessUpdate in a reply, what the caller's list lacks
 * @param checked whether the sender has passed its startup rollback check
 * @param padding tests that the path carries full packets; a reply has that of its probe
 * @param givenUpDigest of the disks that the sender knows to be given up
 * @param givenUp in a reply, those disks, if the caller's digest differs
 */
public record GossipMessage(
    @Nullable ClusterId cluster,
    long epoch,
    MemberState sender,
    List<MemberState> memberStates,
    List<LeaderHint> leaders,
    AccessList.@Nullable Version accessVersion,
    AccessList.@Nullable Update accessUpdate,
    boolean checked,
    Bytes padding,
    long givenUpDigest,
    List<DiskId> givenUp) {
  public GossipMessage withGivenUp(List<DiskId> disks) {
    return new GossipMessage(
        cluster,
        epoch,
        sender,
        memberStates,
        leaders,
        accessVersion,
        accessUpdate,
        checked,
        padding,
        givenUpDigest,
        disks);
  }

  public GossipMessage paddedWith(Bytes bytes) {
    return new GossipMessage(
        cluster,
        epoch,
        sender,
        memberStates,
        leaders,
        accessVersion,
        accessUpdate,
        checked,
        bytes,
        givenUpDigest,
        givenUp);
  }

  public GossipMessage with(AccessList.@Nullable Update update) {
    return new GossipMessage(
        cluster,
        epoch,
        sender,
        memberStates,
        leaders,
        accessVersion,
        update,
        checked,
        padding,
        givenUpDigest,
        givenUp);
  }
}
