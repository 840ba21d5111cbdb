package dev.keel.lab.fuzz;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.RecentBatches;
import dev.keel.protocol.segment.RecordHashes;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.BetweenBrokers;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Plane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Well-formed but hostile requests and notices, from a client to every broker of a simulated
 * cluster. They are built from a well-behaved client's, and from the brokers' answers, so they name
 * real segments, members and tokens. Every other cluster checks access tokens.
 */
final class RequestFuzzer implements Fuzzer {
  private static final int MAX_FRAMES_PER_INPUT = 16;

  private static final List<Class<?>> KINDS =
      Stream.of(Request.class, Notice.class)
          .flatMap(family -> ValueGenerator.variantsOf(family).stream())
          .filter(kind -> !BetweenBrokers.class.isAssignableFrom(kind))
          .toList();

  private static final Set<Class<?>> DESTRUCTIVE =
      Set.of(
          TopicRequest.DeleteTopic.class,
          GroupRequest.Leave.class,
          ClusterRequest.SetDeparture.class);

  private HostileClient client = new HostileClient(false);

  @Override
  public void run(FuzzInput input) {
    if (client.target.isUsedUp()) {
      // What the requests have stored must also survive timers, and a restart.
      client.explaining(
          () -> {
            client.cluster.runFor(Duration.ofSeconds(12));
            client.cluster.brokers().forEach(SimBroker::restart);
            client.cluster.runFor(Duration.ofSeconds(3));
          });
      client = new HostileClient(client.cluster.bootstrapToken() == null);
    }
    client.explaining(
        () -> {
          for (int i = 0; i < MAX_FRAMES_PER_INPUT && input.hasMore(); i++) {
            client
                .values
                .generate(input.oneOf(KINDS), input)
                .filter(
                    message ->
                        client.target.isNearlyUsedUp() || !DESTRUCTIVE.contains(message.getClass()))
                .ifPresent(client::send);
            client.cluster.runFor(Duration.ofMillis(input.oneIn(4) ? 0 : 10));
          }
          client.cluster.runFor(Duration.ofMillis(50));
        });
  }

  private static final class HostileClient {
    final FuzzedCluster target;
    final SimCluster cluster;
    final ValueGenerator values = new ValueGenerator();
    private final SimClient honest;
    private final SimClient machine;
    private final Map<Address, Connection> connections = new HashMap<>();
    private final List<Object> sent = new ArrayList<>();

    HostileClient(boolean withTokens) {
      target = new FuzzedCluster(withTokens);
      cluster = target.cluster();
      honest = cluster.newClient();
      machine = cluster.newClient();
      cluster
          .world()
          .tap(
              frame -> {
                if (frame.from().equals(honest.machine().name())) {
                  values.learn(Frame.CODEC.decode(frame.frame()));
                }
              });
      String topic = FuzzedCluster.TOPIC;
      ClusterAdmin admin = honest.keel().clusterAdmin();
      values.learn(cluster.await(admin.view()));
      cluster.await(admin.merge(topic, Bytes.utf8("a")));
      values.learn(cluster.await(admin.split(topic, Bytes.utf8("a"))));
      cluster.await(admin.measureActivity(topic, 60_000));
      cluster
          .await(honest.keel().read(topic, new Start.At(cluster.world().wallMillis() - 10)))
          .close();
      work(
          honest.keel().producer(),
          cluster.await(honest.keel().join(FuzzedCluster.GROUP, List.of(topic), Start.EARLIEST)));
      cluster.runFor(Duration.ofMillis(300));
      cluster.await(admin.describeGroup(FuzzedCluster.GROUP));
      learnRareRequests(cluster.await(admin.describeTopic(topic)));
    }

    /** These name a producer or a topic's id, which the input would seldom guess. */
    private void learnRareRequests(TopicDescription topic) {
      Producer named = honest.keel().producer(ProducerOptions.DEFAULT.named("feed", 1));
      cluster.await(named.send(FuzzedCluster.TOPIC, "a", "value"));
      ProducerId name = ProducerId.named("feed");
      values.learn(
          new TopicRequest.NoteBatch(
              topic.name(),
              name,
              new RecentBatches.Noted(
                  2, 2, 0, 0, 1, RecordHashes.of(new int[1]).packed(), Bytes.EMPTY),
              0));
      values.learn(
          new TopicRequest.FindResent(
              topic.name(), topic.id(), Map.of(name, 1L), StepFunction.ZERO, Long.MAX_VALUE, null));
    }

    /** Publishes, polls and commits, whatever fails, so that there are valid requests to alter. */
    private void work(Producer producer, GroupConsumer member) {
      var unused = producer.send(FuzzedCluster.TOPIC, "a", "value");
      var unusedCommit =
          member
              .poll(3, Duration.ofMillis(100))
              .thenCompose(delivery -> member.commit(delivery.cursor()))
              .whenComplete(
                  (done, failed) ->
                      cluster.world().after(Duration.ofMillis(200), () -> work(producer, member)));
    }

    /** An earlier input may have had its part in a crash, so the last requests are reported. */
    void explaining(Runnable work) {
      try {
        work.run();
      } catch (AssertionError crash) {
        throw new AssertionError(
            sent.stream()
                .skip(Math.max(0, sent.size() - 6))
                .map(String::valueOf)
                .collect(Collectors.joining("\n", "A loop stopped after:\n", "")),
            crash);
      }
    }

    void send(Object message) {
      Frame frame =
          message instanceof Request<?> request
              ? new Frame.Call(sent.size(), request)
              : (Notice) message;
      sent.add(message);
      machine
          .loop()
          .execute(
              () -> {
                for (Address broker : cluster.seeds()) {
                  connections
                      .computeIfAbsent(broker, this::connect)
                      .send(Frame.CODEC.encode(frame));
                }
              });
    }

    private Connection connect(Address broker) {
      var handler =
          new Connection.Handler() {
            @Override
            public void onFrame(Bytes frame) {
              if (Frame.CODEC.decode(frame) instanceof Frame.Answer(long id, Bytes reply)) {
                var request = (Request<?>) sent.get((int) id);
                values.learn(request.replyCodec().decode(reply));
              }
            }

            @Override
            public void onClosed() {
              connections.remove(broker);
            }
          };
      Connection connection =
          machine.network().connect(machine.loop(), broker, Plane.CLIENTS, handler);
      connection.send(
          Frame.CODEC.encode(
              new Frame.Hello(null, null, VersionRange.PROTOCOL, cluster.bootstrapToken())));
      return connection;
    }
  }
}
