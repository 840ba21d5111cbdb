package dev.keel.lab.cluster.scenario.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.gateway.api.HttpApi;
import dev.keel.gateway.http.HttpRoute;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.TopicRequest.CreateTopic;
import dev.keel.protocol.wire.TopicRequest.DescribeTopic;
import dev.keel.runtime.access.Authenticator;
import dev.keel.simulator.Machine;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AlterTopicTest {
  private final SimCluster cluster = new SimCluster(1);

  @Test
  void changesMadeAtOnceAreAllKept() {
    cluster.createTopic("arrivals");

    IntStream.range(0, 5)
        .mapToObj(
            i ->
                cluster
                    .newClient()
                    .keel()
                    .clusterAdmin()
                    .alterTopic(
                        "arrivals",
                        old -> old.withSegments(old.segmentBytes() + 1, old.segmentMillis())))
        .toList()
        .forEach(cluster::await);

    assertThat(cluster.describe("arrivals").settings().segmentBytes())
        .isEqualTo(TopicSettings.DEFAULT.segmentBytes() + 5);
  }

  @Test
  void aChangeWhoseAnswerIsLostIsMadeOnce() {
    cluster.createTopic("arrivals");
    SimClient client = cluster.newClient();
    Machine leader = cluster.leaderFor("arrivals").machine();

    var altered =
        client
            .keel()
            .clusterAdmin()
            .alterTopic(
                "arrivals",
                old -> {
                  cluster.world().cut(leader, client.machine());
                  return old.withSegments(old.segmentBytes() + 1, old.segmentMillis());
                });
    cluster.runFor(Duration.ofSeconds(2));
    cluster.world().heal();

    assertThat(cluster.await(altered).settings().segmentBytes())
        .isEqualTo(TopicSettings.DEFAULT.segmentBytes() + 1);
  }

  @Test
  void anHttpPutThatMadeItsTopicIsNotCalledRefused() {
    SimClient gateway = cluster.newClient();
    cluster.awaitFailure(gateway.keel().clusterAdmin().describeTopic("arrivals"));
    HttpRoute put =
        HttpApi.routes(gateway.keel(), () -> true, Optional::empty, Runnable::run).stream()
            .filter(route -> route.method().equals("PUT"))
            .findFirst()
            .orElseThrow();
    ResentAdminCallsTest.loseAnswerTo(CreateTopic.class, cluster, gateway);
    var answer =
        put.handler()
            .apply(
                new RoutedRequest(
                    Map.of("topic", "arrivals"),
                    Map.of(),
                    Bytes.EMPTY,
                    Authenticator.disabled().authenticate(null, "test")))
            .answer();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.await(cluster.admin().alterTopic("arrivals", old -> old.withSegments(1024, 1000)));

    // The second try finds other settings, and the topic goes before they can be looked at.
    cluster
        .world()
        .tap(
            sent -> {
              if (sent.from().equals(gateway.machine().name())
                  && Frame.CODEC.decode(sent.frame())
                      instanceof Frame.Call(long id, DescribeTopic look)) {
                sent.hold(Duration.ofMillis(300));
                cluster
                    .world()
                    .after(
                        Duration.ZERO,
                        () -> cluster.admin().deleteTopic("arrivals").getNow(Done.DONE));
              }
            });
    cluster.world().heal();

    assertThat(cluster.awaitFailure(answer))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.NO_SUCH_TOPIC, Outcome.UNKNOWN);
  }

  @Test
  void aWriterThatIsJustBeingOpenedLearnsTheNewSettings() {
    String topic =
        IntStream.range(0, 100)
            .mapToObj(i -> cluster.createTopic("topic-" + i).name().value())
            .filter(name -> !cluster.writerOf(name).equals(cluster.leaderFor(name)))
            .findFirst()
            .orElseThrow();
    cluster.pause(cluster.writerOf(topic), Duration.ofMillis(300));
    var first = cluster.client().producer().send(topic, "a", "a1");
    cluster.runFor(Duration.ofMillis(100));

    cluster.await(
        cluster
            .admin()
            .alterTopic(topic, settings -> settings.withSegments(1024, settings.segmentMillis())));
    cluster.await(first);
    cluster.publish(topic, "a".repeat(2000));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.describe(topic).sealedSegments()).isEqualTo(1);
  }
}
