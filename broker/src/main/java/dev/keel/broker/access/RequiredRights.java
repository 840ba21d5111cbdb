package dev.keel.broker.access;

import static dev.keel.protocol.access.Right.ADMIN;
import static dev.keel.protocol.access.Right.CONSUME;
import static dev.keel.protocol.access.Right.DESCRIBE;
import static dev.keel.protocol.access.Right.PRODUCE;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.BetweenBrokers;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeRequest;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The right that each request and notice of a client needs. No switch here has a default, so a new
 * message does not compile until it has a case, or is marked {@link BetweenBrokers}.
 */
final class RequiredRights {
  private static final Requirement ANY_TOKEN = Requirement.of();
  private static final Requirement BROKERS_ONLY = new Requirement.BrokersOnly();
  private static final Requirement NOT_WRITER =
      new Requirement.Unservable(
          Failure.refused(ErrorCode.MOVED, "This broker is not writing that segment."));

  private final SegmentSigner signer;
  private final Function<SegmentId, @Nullable TopicName> writtenTopics;

  /** {@code writtenTopics} gives the topic of a segment that this broker is writing. */
  RequiredRights(SegmentSigner signer, Function<SegmentId, @Nullable TopicName> writtenTopics) {
    this.signer = signer;
    this.writtenTopics = writtenTopics;
  }

  Requirement of(Request<?> request) {
    return switch (request) {
      case DataRequest<?> aboutRecords -> ofData(aboutRecords);
      case TopicRequest<?> aboutTopic -> ofTopic(aboutTopic);
      case GroupRequest<?> aboutGroup -> ofGroup(aboutGroup);
      case VnodeRequest.ById<?> aboutVnode -> ofVnode(aboutVnode);
      case ClusterRequest<?> aboutCluster -> ofCluster(aboutCluster);
      case Request.Heartbeat heartbeat ->
          new Requirement.AllOf(
              heartbeat.beats().stream().map(beat -> memberOf(beat.memberRef().group())).toList());
      case Request.FindLeader find -> ANY_TOKEN;
      case Request.InspectRoot inspect -> Requirement.of(Permission.cluster(DESCRIBE));
      case Request.RecoverRoot recover ->
          administer(recover.acceptLoss() ? "recover the root" : "plan the root's recovery");
      case Request.RecoverVnode recover -> administer("recover " + recover.vnode());
      case Request.SplitVnode split -> administer("split vnode " + split.vnode());
      case BetweenBrokers internal -> BROKERS_ONLY;
    };
  }

  Requirement of(Notice notice) {
    return switch (notice) {
      case Notice.Subscribe subscribe -> ofStream(subscribe);
      // A stream's number holds only on the connection that opened it.
      case Notice.Grant grant -> ANY_TOKEN;
      case Notice.Cancel cancel -> ANY_TOKEN;
      case Notice.Watch watch -> ANY_TOKEN;
      case Notice.Deliver toClient -> BROKERS_ONLY;
      case Notice.End toClient -> BROKERS_ONLY;
      case Notice.OverQuota toClient -> BROKERS_ONLY;
      case Notice.PeerStatus toClient -> BROKERS_ONLY;
      case Notice.AssignmentChanged toClient -> BROKERS_ONLY;
      case BetweenBrokers internal -> BROKERS_ONLY;
    };
  }

  private Requirement ofStream(Notice.Subscribe subscribe) {
    TopicName topic = signer.verifiedTopicOf(subscribe);
    Notice.Subscribe.MemberToken member = subscribe.memberToken();
    if (topic == null) {
      return new Requirement.Forged();
    }
    return member == null
        ? Requirement.of(on(topic, CONSUME))
        : Requirement.of(on(topic, CONSUME), memberOf(member.memberRef().group()));
  }

  private Requirement ofData(DataRequest<?> request) {
    return switch (request) {
      case DataRequest.Produce produce -> {
        TopicName topic = writtenTopics.apply(produce.segment());
        if (topic != null && produce.leaderEpoch() != null) {
          yield Requirement.of(on(topic, PRODUCE), on(topic, ADMIN));
        }
        yield topic == null ? NOT_WRITER : produceAs(produce.producer(), topic);
      }
      case BetweenBrokers internal -> BROKERS_ONLY;
    };
  }

  /** The vnode refuses, or ignores, each id and segment that is not of the topic so named. */
  private static Requirement ofTopic(TopicRequest<?> request) {
    TopicName topic = request.topic();
    return switch (request) {
      case TopicRequest.Locate locate
          when locate.producer() != null && locate.producer().isRepublisher() ->
          produceAs(locate.producer(), topic);
      case TopicRequest.Locate locate ->
          new Requirement.Either(on(topic, PRODUCE), on(topic, CONSUME));
      case TopicRequest.IdentifyTopic beforeClaim -> Requirement.of(on(topic, PRODUCE));
      case TopicRequest.ClaimName claim -> produceAs(claim.name(), topic);
      case TopicRequest.NoteBatch note -> produceAs(note.name(), topic);
      case TopicRequest.MarkStored mark -> produceAs(mark.name(), topic);
      case TopicRequest.ElectListener elect -> Requirement.of(on(topic, PRODUCE), on(topic, ADMIN));
      case TopicRequest.Resolve resolve -> Requirement.of(on(topic, CONSUME));
      case TopicRequest.SkipMissing skip -> Requirement.of(on(topic, CONSUME));
      case TopicRequest.CheckAcknowledged check -> Requirement.of(on(topic, CONSUME));
      case TopicRequest.FindResent find -> Requirement.of(on(topic, CONSUME));
      case TopicRequest.ReadOrphans read -> Requirement.of(on(topic, CONSUME));
      case TopicRequest.ListOrphans list -> Requirement.of(on(topic, DESCRIBE));
      case TopicRequest.DescribeTopic describe -> Requirement.of(on(topic, DESCRIBE));
      case TopicRequest.MeasureLag measure -> Requirement.of(on(topic, DESCRIBE));
      case TopicRequest.MeasureSize measure -> Requirement.of(on(topic, DESCRIBE));
      case TopicRequest.MeasureActivity measure -> Requirement.of(on(topic, DESCRIBE));
      case TopicRequest.CountDeletions beforeCreation -> Requirement.of(on(topic, ADMIN));
      case TopicRequest.CreateTopic create -> administer(topic, "create");
      case TopicRequest.AlterTopic alter -> administer(topic, "set " + alter.settings() + " on");
      case TopicRequest.ResumeRetention resume -> administer(topic, "resume the retention of");
      case TopicRequest.DeleteTopic delete -> administer(topic, "delete");
      case TopicRequest.Split split -> administer(topic, "split a range of");
      case TopicRequest.Merge merge -> administer(topic, "merge two ranges of");
      case TopicRequest.Revive revive -> administer(topic, "revive");
      case TopicRequest.SkipForGroup skip ->
          administer(topic, "let group " + skip.group() + " skip what is missing in");
      case TopicRequest.FenceResends fence -> administer(topic, "republish an orphaned tail of");
      case TopicRequest.DiscardOrphans discard -> administer(topic, "discard an orphaned tail of");
      case BetweenBrokers internal -> BROKERS_ONLY;
    };
  }

  private static Requirement ofGroup(GroupRequest<?> request) {
    GroupName group = request.group();
    return switch (request) {
      case GroupRequest.Join join ->
          new Requirement.AllOf(
              Stream.concat(
                      Stream.of(memberOf(group)),
                      join.topics().stream().map(topic -> on(topic, CONSUME)))
                  .toList());
      case GroupRequest.ReportLag report ->
          Requirement.of(memberOf(group), on(report.topic(), CONSUME));
      case GroupRequest.GetGeneration beforeJoin -> Requirement.of(memberOf(group));
      case GroupRequest.Sync sync -> Requirement.of(memberOf(group));
      case GroupRequest.Commit commit -> Requirement.of(memberOf(group));
      case GroupRequest.Leave leave -> Requirement.of(memberOf(group));
      case GroupRequest.CheckCoverage check -> Requirement.of(memberOf(group));
      case GroupRequest.DescribeGroup describe ->
          Requirement.of(Permission.group(DESCRIBE, group.value()));
      case GroupRequest.DeleteGroup delete ->
          new Requirement.Audited(
              Permission.group(ADMIN, group.value()), "delete group '" + group + "'");
    };
  }

  /** {@link VisibleNames} narrows the listings and the searches. */
  private static Requirement ofVnode(VnodeRequest.ById<?> request) {
    return switch (request) {
      case VnodeRequest.ListTopics list -> ANY_TOKEN;
      case VnodeRequest.ListLeaderEpochs list -> Requirement.of(Permission.cluster(ADMIN));
      case VnodeRequest.ListGroups list -> ANY_TOKEN;
      case VnodeRequest.SearchTopics search -> ANY_TOKEN;
      case VnodeRequest.SearchGroups search ->
          search.topic() == null ? ANY_TOKEN : Requirement.of(on(search.topic(), DESCRIBE));
      case VnodeRequest.Inspect inspect -> Requirement.of(Permission.cluster(DESCRIBE));
      case BetweenBrokers internal -> BROKERS_ONLY;
    };
  }

  private static Requirement ofCluster(ClusterRequest<?> request) {
    return switch (request) {
      case ClusterRequest.GetRoutes routes -> ANY_TOKEN;
      case ClusterRequest.View view -> ANY_TOKEN;
      case ClusterRequest.ReadMap read -> ANY_TOKEN;
      case ClusterRequest.Init init -> administer("initialize the cluster");
      case ClusterRequest.RaiseFeatureLevel raise ->
          administer("raise the feature level to " + raise.level());
      case ClusterRequest.GiveUp order ->
          administer(
              (order.acceptLoss() ? "give up " : "plan to give up ")
                  + order.disks().size()
                  + " disks");
      case ClusterRequest.SetDeparture order ->
          administer(
              "set the departure of disk "
                  + order.disk()
                  + " to "
                  + Objects.toString(order.departure(), "none"));
      case ClusterRequest.CreateAccessToken create ->
          administer(
              "create token '"
                  + create.policy().name()
                  + "' with the rights "
                  + create.policy().rules());
      case ClusterRequest.RevokeAccessToken revoke ->
          administer("revoke token '" + revoke.name() + "'");
      case ClusterRequest.ListAccessTokens list -> Requirement.of(Permission.cluster(ADMIN));
      case BetweenBrokers internal -> BROKERS_ONLY;
    };
  }

  private static Requirement produceAs(ProducerId producer, TopicName topic) {
    return producer.isRepublisher()
        ? Requirement.of(on(topic, PRODUCE), on(topic, ADMIN))
        : Requirement.of(on(topic, PRODUCE));
  }

  private static Permission on(TopicName topic, Right right) {
    return Permission.topic(right, topic.value());
  }

  private static Permission memberOf(GroupName group) {
    return Permission.group(CONSUME, group.value());
  }

  private static Requirement administer(TopicName topic, String verb) {
    return new Requirement.Audited(on(topic, ADMIN), verb + " topic '" + topic + "'");
  }

  private static Requirement administer(String act) {
    return new Requirement.Audited(Permission.cluster(ADMIN), act);
  }
}
