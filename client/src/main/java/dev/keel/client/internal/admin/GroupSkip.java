package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest.DescribeGroup;
import dev.keel.protocol.wire.TopicRequest.SkipForGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Tells each of a group's topics to let the group pass what is missing. It may be repeated. */
final class GroupSkip {
  private GroupSkip() {}

  static void run(ClientSession session, GroupName group, Callback<List<TopicName>> done) {
    session.call(
        new DescribeGroup(group),
        done.delegateFailure(
            found ->
                Gather.<TopicName, List<TopicName>>each(
                    found.topics().stream().map(GroupDescription.Committed::topic).toList(),
                    (topic, skipped) -> skip(session, new SkipForGroup(topic, group), skipped),
                    results -> done.complete(outcomeOf(results)))));
  }

  /** It is refused only if no topic may have taken it. */
  private static Result<List<TopicName>> outcomeOf(List<Result<List<TopicName>>> results) {
    List<TopicName> skipped = Gather.values(results).stream().flatMap(List::stream).toList();
    List<Failure> failures = new ArrayList<>();
    results.forEach(Callback.<List<TopicName>>of(topics -> {}, failures::add)::complete);
    if (failures.isEmpty()) {
      return Result.ok(skipped);
    }
    Failure first = failures.getFirst();
    if (skipped.isEmpty()) {
      return Result.failed(
          failures.stream().allMatch(Failure::isRefusal)
              ? first
              : first.withOutcome(Outcome.UNKNOWN));
    }
    String names = skipped.stream().map(TopicName::value).collect(Collectors.joining(", "));
    return Result.failed(
        Failure.unknown(
            first.code(),
            "%s The group now passes what is missing in %s: repeat the skip for its other topics."
                .formatted(first.message(), names)));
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
