package dev.keel.gateway.json;

import dev.keel.client.internal.admin.GroupStatus;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.topic.Lag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A consumer group's status, as JSON.
 *
 * @param coordinator a broker's id
 * @param cursor the committed one
 */
public record GroupJson(
    String name,
    String coordinator,
    long term,
    long generation,
    List<String> topics,
    List<MemberJson> members,
    String cursor,
    LagJson lag,
    List<TopicLagJson> topicLags) {

  /** A member, and for each of its topics the part of the keys that it holds, from 0 to 1. */
  public record MemberJson(String id, Map<String, Double> shares, boolean revoking) {
    static MemberJson of(Member member) {
      Map<String, Double> shares = new LinkedHashMap<>();
      member.ownedKeys().forEach(held -> shares.put(held.topic().value(), held.keys().share()));
      return new MemberJson(member.id().toString(), shares, member.isRevoking());
    }
  }

  /** How many records lie ahead of the committed cursor, and the age of the oldest. */
  public record LagJson(long records, double seconds, boolean estimated, boolean stopped) {
    static LagJson of(Lag lag) {
      return new LagJson(lag.records(), lag.millis() / 1000.0, lag.estimated(), lag.stopped());
    }
  }

  /** The lag in one topic, and how many members read that. */
  public record TopicLagJson(String topic, int members, LagJson lag) {
    static TopicLagJson of(GroupStatus.InTopic each) {
      return new TopicLagJson(each.topic().value(), each.members(), LagJson.of(each.lag()));
    }
  }

  public static GroupJson of(GroupStatus status) {
    GroupDescription group = status.description();
    return new GroupJson(
        group.name().value(),
        status.coordinator().value(),
        group.token().term().value(),
        group.token().generation().value(),
        group.topics().stream().map(committed -> committed.topic().value()).toList(),
        group.members().stream().map(MemberJson::of).toList(),
        status.committed().toString(),
        LagJson.of(status.lag()),
        status.topics().stream().map(TopicLagJson::of).toList());
  }
}
