package dev.keel.broker.vnode;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.monitoring.GroupLagSampler;
import dev.keel.broker.monitoring.StateMetrics;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import dev.keel.protocol.wire.VnodeStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Reads the state of the vnodes that this broker leads, when it is scraped. */
final class LedVnodeSampler implements GroupLagSampler.CoordinatedGroups {
  private final ControlContext context;
  private final Map<VnodeId, VnodeLeader> led;
  private final StateMetrics metrics;
  private final GroupLagSampler lag;

  /** {@code led} is the host's live table. */
  LedVnodeSampler(ControlContext context, Map<VnodeId, VnodeLeader> led, StateMetrics metrics) {
    this.context = context;
    this.led = led;
    this.metrics = metrics;
    this.lag = new GroupLagSampler(context.loop(), context.router(), this, metrics);
  }

  GroupLagSampler lag() {
    return lag;
  }

  void sample(Runnable done) {
    lag.sample();
    sample(new ArrayDeque<>(led.keySet()), new ArrayList<>(), done);
  }

  @Override
  public Stream<GroupName> names() {
    return led.values().stream().flatMap(leader -> leader.groups().all().stream()).map(Group::name);
  }

  @Override
  public Set<VnodeId> vnodes() {
    return new HashSet<>(led.keySet());
  }

  @Override
  public GroupLagSampler.Reading readingOf(GroupName name) {
    VnodeLeader leader = led.get(context.router().ring().ownerOf(name.value()));
    if (leader == null || !(leader.groups().find(name) instanceof Result.Ok<Group>(var group))) {
      return new GroupLagSampler.Reading(List.of(), Map.of(), 0);
    }
    return new GroupLagSampler.Reading(
        group.subscribedTopics().stream()
            .map(each -> new MeasureLag(each.topic(), each.layout().id(), each.committed(), name))
            .toList(),
        group.subscribersByTopic(),
        group.members().size());
  }

  /** One vnode in each turn, so that a scrape does not delay Raft. */
  private void sample(Deque<VnodeId> left, List<VnodeStatus> statuses, Runnable done) {
    if (left.isEmpty()) {
      metrics.setLedVnodes(statuses);
      done.run();
      return;
    }
    VnodeLeader leader = led.get(left.remove());
    Runnable next = () -> context.loop().execute(() -> sample(left, statuses, done));
    if (leader == null) {
      next.run();
      return;
    }
    leader.status(
        false,
        Callback.of(
            status -> {
              statuses.add(status);
              next.run();
            },
            resigned -> next.run()));
  }
}
