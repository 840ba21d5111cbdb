package dev.keel.lab.sim;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.Transmission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Listens to all that clients say and hear, and counts their look-ups, redirects and refusals. */
final class Fuss {
  private record Numbered(long connection, long number) {}

  private record Reading(String client, TopicName topic) {}

  private record Routing(String client, VnodeId vnode) {}

  private final Ring ring;
  private final Map<Reading, GroupName> readers = new HashMap<>();
  private final Map<Routing, List<GroupName>> routed = new HashMap<>();
  private final Map<Numbered, Request<?>> calls = new HashMap<>();
  private final Map<Numbered, GroupName> streams = new HashMap<>();
  private final Map<String, Integer> byGroup = new HashMap<>();
  private final Map<String, Integer> byKind = new TreeMap<>();
  private final Map<String, String> lastOks = new HashMap<>();

  /** It must be there before the members join, to learn whose look-ups are whose. */
  Fuss(SimCluster cluster) {

    this.ring = cluster.await(cluster.admin().view()).map().ring();
    cluster.world().tap(this::hear);
  }

  int causedBy(String group) {
    return byGroup.getOrDefault(group, 0);
  }

  Map<String, Integer> byKind() {
    return new TreeMap<>(byKind);
  }

  /** The broker that gave the group its last ok. */
  String lastToAnswer(String group) {
    return requireNonNull(lastOks.get(group));
  }

  void startAfresh() {
    byGroup.clear();
    byKind.clear();
  }

  private void hear(Transmission sent) {
    if (!sent.from().startsWith("client") && !sent.to().startsWith("client")) {
      return;
    }
    switch (Frame.CODEC.decode(sent.frame())) {
      case Frame.Call(long id, Request<?> request) -> {
        calls.put(new Numbered(sent.connection(), id), request);
        asked(sent.from(), request);
      }
      case Frame.Answer answer -> {
        if (calls.remove(new Numbered(sent.connection(), answer.id()))
            instanceof GroupRequest<?> request) {
          lastOks.put(request.group().value(), sent.from());
        }
      }
      case Frame.Refusal(long id, Failure failure) ->
          count(
              failure.code(),
              calls.remove(new Numbered(sent.connection(), id)) instanceof GroupRequest<?> request
                  ? request.group()
                  : null);
      case Notice.Subscribe subscribe when subscribe.memberToken() != null ->
          streams.put(
              new Numbered(sent.connection(), subscribe.stream()),
              subscribe.memberToken().memberRef().group());
      case Notice.End(long stream, Failure failure) when failure != null ->
          count(
              "stream " + failure.code(), streams.remove(new Numbered(sent.connection(), stream)));
      default -> {}
    }
  }

  /** A look-up of a leader counts in full against each of the client's groups that it serves. */
  private void asked(String client, Request<?> request) {
    switch (request) {
      case GroupRequest.Join join -> {
        readers.put(new Reading(client, join.topics().getFirst()), join.group());
        routed
            .computeIfAbsent(new Routing(client, join.vnodeIn(ring)), unused -> new ArrayList<>())
            .add(join.group());
      }
      case GroupRequest.Sync sync -> count("Sync", sync.group());
      case TopicRequest.Locate locate ->
          count("Locate", readers.get(new Reading(client, locate.topic())));
      case ClusterRequest.View view -> count("View", null);
      case Request.FindLeader find -> {
        count("FindLeader", null);
        routed
            .getOrDefault(new Routing(client, find.vnode()), List.of())
            .forEach(group -> byGroup.merge(group.value(), 1, Integer::sum));
      }
      default -> {}
    }
  }

  private void count(Object kind, @Nullable GroupName group) {
    byKind.merge(kind.toString(), 1, Integer::sum);
    if (group != null) {
      byGroup.merge(group.value(), 1, Integer::sum);
    }
  }
}
