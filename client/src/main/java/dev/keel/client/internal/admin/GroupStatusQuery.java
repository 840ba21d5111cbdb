package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Asks each of a group's topics for the lag of its committed cursor. */
record GroupStatusQuery(ClientSession session, GroupDescription group) {
  void run(Callback<GroupStatus> done) {
    Map<TopicId, StepFunction> committed = new LinkedHashMap<>();
    group.topics().forEach(topic -> committed.put(topic.id(), topic.positions()));
    Map<TopicName, Integer> members = new HashMap<>();
    group
        .members()
        .forEach(
            member ->
                member.ownedKeys().forEach(owned -> members.merge(owned.topic(), 1, Integer::sum)));
    Gather.<GroupDescription.Committed, GroupStatus.InTopic>all(
        group.topics(),
        (each, measured) ->
            measureLag(
                each,
                measured.delegateFailure(
                    lag ->
                        measured.ok(
                            new GroupStatus.InTopic(
                                each.topic(), members.getOrDefault(each.topic(), 0), lag)))),
        done.delegateFailure(
            topics -> done.ok(new GroupStatus(group, new DecodedCursor(committed, null), topics))));
  }

  /** A group is not behind in a topic that has been deleted. */
  private void measureLag(GroupDescription.Committed topic, Callback<Lag> done) {
    session.call(
        new MeasureLag(topic.topic(), topic.id(), topic.positions(), group.name()),
        Callback.of(
            done::ok,
            failure -> {
              if (failure.code() == ErrorCode.NO_SUCH_TOPIC) {
                done.ok(Lag.NONE);
              } else if (failure.code() == ErrorCode.INVALID_CURSOR) {
                done.refuse(
                    failure.code(),
                    "The group cannot read '"
                        + topic.topic()
                        + "' from its committed cursor. "
                        + failure.message());
              } else {
                done.fail(failure);
              }
            }));
  }
}
