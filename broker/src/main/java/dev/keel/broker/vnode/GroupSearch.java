package dev.keel.broker.vnode;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.broker.group.state.SubscribedTopic;
import dev.keel.broker.monitoring.GroupLagSampler;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.VnodeRequest.SearchGroups;
import java.util.List;

/** Finds one vnode's groups for a search, with the lag that was last sampled for each. */
record GroupSearch(GroupStateMachine groups, GroupLagSampler lag, BrokerId coordinator) {
  SearchGroups.Hits answer(SearchGroups search) {
    TopicName topic = search.topic();
    List<GroupHit> hits =
        groups.all().stream()
            .filter(group -> search.query().matches(group.name().value()))
            .filter(group -> topic == null || group.subscribedTopic(topic).isPresent())
            .map(group -> hitOf(group, search.query()))
            .toList();
    int unsampled = (int) hits.stream().filter(hit -> hit.lag() == null).count();
    List<GroupHit> matches =
        search.state() == null
            ? hits
            : hits.stream()
                .filter(hit -> hit.lag() != null && hit.lag().state() == search.state())
                .toList();
    return new SearchGroups.Hits(
        search.query().pageOf(matches.stream()), matches.size(), unsampled);
  }

  private GroupHit hitOf(Group group, SearchQuery query) {
    List<TopicName> shown =
        group.subscribedTopics().stream()
            .map(SubscribedTopic::topic)
            .filter(topic -> query.showsTopic(topic.value()))
            .toList();
    return new GroupHit(
        group.name(),
        coordinator,
        group.members().size(),
        shown.size(),
        shown.stream().limit(GroupHit.TOPICS_NAMED).toList(),
        shown.size() == group.subscribedTopics().size() ? lag.lastSampleOf(group.name()) : null);
  }
}
