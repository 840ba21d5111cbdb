package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest.DescribeGroup;
import dev.keel.protocol.wire.TopicRequest.SkipForGroup;
import java.util.List;

/** Tells each of a group's topics to let the group pass what is missing. It may be repeated. */
final class GroupSkip {
  private GroupSkip() {}

  static void run(ClientSession session, GroupName group, Callback<List<TopicName>> done) {
    session.call(
        new DescribeGroup(group),
        done.delegateFailure(
            found ->
                Gather.<TopicName, List<TopicName>>all(
                    found.topics().stream().map(GroupDescription.Committed::topic).toList(),
                    (topic, skipped) -> skip(session, new SkipForGroup(topic, group), skipped),
                    done.delegateFailure(
                        each -> done.ok(each.stream().flatMap(List::stream).toList())))));
  }

  /** A group may still name a topic that has been deleted. */
  private static void skip(
      ClientSession session, SkipForGroup request, Callback<List<TopicName>> done) {
    session.call(
        request,
        Callback.of(
            skipped -> done.ok(List.of(request.topic())),
            failure -> {
              if (failure.code() == ErrorCode.NO_SUCH_TOPIC) {
                done.ok(List.of());
              } else {
                done.fail(failure);
              }
            }));
  }
}
