package dev.keel.lab.cluster.scale;

import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.broker.vnode.VnodeCommand;
import dev.keel.client.Producer;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftRpc;
import dev.keel.simulator.Transmission;
import java.io.PrintStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts the power of one zone of three, turns it on again, and prints how long the cluster takes to
 * admit all its replicas, and with how many Raft entries. Each broker has ten idle topics, each
 * with a sealed segment and two active ones, one of which has never been opened.
 */
public final class ZonePowerCut {
  private static final int TOPICS_PER_BROKER = 10;
  private static final Codec<VnodeCommand> COMMANDS = Codec.of(VnodeCommand.class);

  private record EntryId(VnodeId group, long index) {}

  private final SimCluster cluster;
  private final Set<EntryId> entries = new HashSet<>();
  private final Map<String, Integer> countByKind = new HashMap<>();
  private final Map<String, Duration> lastByKind = new TreeMap<>();

  private ZonePowerCut(int brokers) {
    cluster = new ScaleCluster(1, brokers).cluster();
  }

  /** Takes the number of brokers, and the seconds without power. */
  public static void main(String[] arguments) {
    new ZonePowerCut(Integer.parseInt(arguments[0]))
        .run(Duration.ofSeconds(Long.parseLong(arguments[1])), System.out);
  }

  private void run(Duration outage, PrintStream out) {
    fillTopics();
    awaitFullReplication();
    List<SimBroker> zone = cluster.zoneOf(cluster.brokers().get(1));
    zone.forEach(broker -> broker.machine().cutPower());
    cluster.runFor(outage);

    Duration start = cluster.world().now();
    cluster.world().tap(this::note);
    zone.forEach(SimBroker::start);
    cluster.awaitAnswer(
        cluster.admin()::freshView,
        view ->
            view.map().rosterDisks().stream()
                    .filter(disk -> view.tenureOf(disk).isAfter(Tenure.FIRST))
                    .count()
                == zone.size());
    out.printf(
        "%d new tenures are gossiped after %d ms%n",
        zone.size(), cluster.world().now().minus(start).toMillis());
    awaitFullReplication();
    out.printf(
        "Fully replicated after %d ms and %d Raft entries%n",
        cluster.world().now().minus(start).toMillis(), entries.size());
    lastByKind.forEach(
        (kind, last) ->
            out.printf(
                "%s: %d, the last after %d ms%n",
                kind, countByKind.get(kind), last.minus(start).toMillis()));
  }

  private void fillTopics() {
    try (Producer producer = cluster.client().producer()) {
      forEachTopic(topic -> cluster.admin().createTopic(topic, TopicSettings.DEFAULT));
      forEachTopic(topic -> producer.send(topic, "a", "sealed"));
      forEachTopic(topic -> cluster.admin().split(topic, Bytes.utf8("a")));
      forEachTopic(topic -> producer.send(topic, "a", "active"));
    }
  }

  private void forEachTopic(Function<String, CompletableFuture<?>> call) {
    int brokers = cluster.brokers().size();
    for (int first = 0; first < brokers * TOPICS_PER_BROKER; first += brokers) {
      IntStream.range(first, first + brokers)
          .mapToObj(i -> "topic-" + i)
          .map(call)
          .toList()
          .forEach(cluster::await);
    }
  }

  private void awaitFullReplication() {
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  private void note(Transmission sent) {
    if (Frame.CODEC.decode(sent.frame()) instanceof Notice.Raft raft
        && RaftEnvelope.CODEC.decode(raft.message()).message()
            instanceof RaftRpc.AppendEntries append) {
      append.entries().stream()
          .filter(entry -> entries.add(new EntryId(raft.group(), entry.index())))
          .flatMap(entry -> kindsOf(raft.group(), entry.payload()))
          .forEach(
              kind -> {
                countByKind.merge(kind, 1, Integer::sum);
                lastByKind.put(kind, cluster.world().now());
              });
    }
  }

  /** An entry may hold several commands. */
  private static Stream<String> kindsOf(VnodeId group, RaftEntryPayload payload) {
    Stream<?> contents =
        payload instanceof RaftEntryPayload.Commands commands && !group.equals(VnodeId.ROOT)
            ? commands.encoded().stream()
                .map(COMMANDS::decode)
                .map(
                    each -> each instanceof VnodeCommand.ForTopics topics ? topics.command() : each)
            : Stream.of(payload);
    return contents.map(each -> each.getClass().getSimpleName());
  }
}
