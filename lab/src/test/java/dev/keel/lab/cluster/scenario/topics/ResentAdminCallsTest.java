package dev.keel.lab.cluster.scenario.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.Bytes;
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
import dev.keel.protocol.wire.GroupRequest.DeleteGroup;
import dev.keel.protocol.wire.TopicRequest.AlterTopic;
import dev.keel.protocol.wire.TopicRequest.CreateTopic;
import dev.keel.protocol.wire.TopicRequest.DeleteTopic;
import dev.keel.protocol.wire.TopicRequest.Merge;
import dev.keel.protocol.wire.TopicRequest.Split;
import dev.keel.runtime.access.Authenticator;
import dev.keel.simulator.Transmission;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A call takes effect, its answer is lost, and someone reverses it. The resend changes nothing. */
class ResentAdminCallsTest {
  private static final String TOPIC = "arrivals";
  private static final String GROUP = "billing";
  private static final TopicSettings BRIEF =
      TopicSettings.DEFAULT.withRetention(60_000, TopicSettings.UNLIMITED);

  private final SimCluster cluster = new SimCluster(1);
  private final SimClient first = cluster.newClient();
  private final ClusterAdmin resending = first.keel().clusterAdmin();
  private final ClusterAdmin other = cluster.admin();

  @Test
  void aChangeOfSettings() {
    cluster.createTopic(TOPIC);
    var resent = unanswered(AlterTopic.class, () -> resending.alterTopic(TOPIC, old -> BRIEF));
    assertThat(cluster.describe(TOPIC).settings()).isEqualTo(BRIEF);

    cluster.await(other.alterTopic(TOPIC, old -> TopicSettings.DEFAULT));

    assertEndsUnknown(resent);
    assertThat(cluster.describe(TOPIC).settings()).isEqualTo(TopicSettings.DEFAULT);
  }

  @Test
  void aCreation() {
    var resent = unanswered(CreateTopic.class, () -> resending.createTopic(TOPIC, BRIEF));

    cluster.await(other.deleteTopic(TOPIC));

    assertEndsUnknown(resent);
    assertThat(cluster.await(other.listTopics())).isEmpty();
  }

  @Test
  void anHttpPutThatCreated() {
    HttpRoute put =
        HttpApi.routes(first.keel(), () -> true, Optional::empty, Runnable::run).stream()
            .filter(route -> route.method().equals("PUT"))
            .findFirst()
            .orElseThrow();
    var request =
        new RoutedRequest(
            Map.of("topic", TOPIC),
            Map.of(),
            Bytes.utf8("{\"retentionMs\":60000}"),
            Authenticator.disabled().authenticate(null, "test"));
    var resent = unanswered(CreateTopic.class, () -> put.handler().apply(request).answer());

    cluster.await(other.alterTopic(TOPIC, old -> TopicSettings.DEFAULT));

    assertEndsUnknown(resent);
    assertThat(cluster.describe(TOPIC).settings()).isEqualTo(TopicSettings.DEFAULT);
  }

  @Test
  void aDeletion() {
    cluster.createTopic(TOPIC);
    var resent = unanswered(DeleteTopic.class, () -> resending.deleteTopic(TOPIC));

    cluster.createTopic(TOPIC, BRIEF);
    cluster.world().heal();
    cluster.await(resent);

    assertThat(cluster.await(other.listTopics())).containsExactly(TOPIC);
  }

  @Test
  void aSplit() {
    cluster.createTopic(TOPIC);
    var resent = unanswered(Split.class, () -> resending.split(TOPIC, Bytes.EMPTY));

    cluster.await(other.merge(TOPIC, Bytes.EMPTY));

    assertEndsUnknown(resent);
    assertThat(cluster.describe(TOPIC).ranges()).hasSize(1);
  }

  @Test
  void aMerge() {
    cluster.createTopic(TOPIC);
    cluster.await(other.split(TOPIC, Bytes.EMPTY));
    var resent = unanswered(Merge.class, () -> resending.merge(TOPIC, Bytes.EMPTY));

    assertThat(cluster.await(other.split(TOPIC, Bytes.EMPTY)).ranges()).hasSize(2);

    assertEndsUnknown(resent);
    assertThat(cluster.describe(TOPIC).ranges()).hasSize(2);
  }

  @Test
  void aDeletionOfAGroup() {
    cluster.createTopic(TOPIC);
    joinAndLeave();
    var resent = unanswered(DeleteGroup.class, () -> resending.deleteGroup(GROUP));
    assertThat(cluster.await(other.listGroups())).isEmpty();

    joinAndLeave();

    assertEndsUnknown(resent);
    assertThat(cluster.await(other.listGroups())).containsExactly(GROUP);
  }

  @Test
  void aCreationThatADeletionOvertookBeforeItHadAnyEffectIsMadeAgain() {
    cluster.createTopic(TOPIC);
    onFirst(CreateTopic.class, cluster, first, sent -> sent.hold(Duration.ofMillis(300)));
    var created = resending.createTopic(TOPIC, BRIEF);
    cluster.runFor(Duration.ofMillis(100));

    cluster.await(other.deleteTopic(TOPIC));

    assertThat(cluster.await(created).settings()).isEqualTo(BRIEF);
  }

  /** It once halved the merged range on its way to the one that it named, and could then refuse. */
  @Test
  void aSplitThatAMergeOvertookHasNoEffectUntilItIsMadeAgain() {
    cluster.createTopic(TOPIC);
    cluster.await(other.split(TOPIC, Bytes.EMPTY));
    onFirst(Split.class, cluster, first, sent -> sent.hold(Duration.ofMillis(300)));
    var split = resending.split(TOPIC, Bytes.EMPTY);
    cluster.runFor(Duration.ofMillis(100));

    cluster.await(other.merge(TOPIC, Bytes.EMPTY));

    assertThat(split).isNotDone();
    assertThat(cluster.await(split).ranges()).hasSize(2);
    assertThat(cluster.describe(TOPIC).splits()).isEqualTo(2);
  }

  /** Once the client sends such a request, it hears from no broker until the network heals. */
  static void loseAnswerTo(Class<?> type, SimCluster cluster, SimClient client) {
    onFirst(
        type,
        cluster,
        client,
        sent ->
            cluster
                .brokers()
                .forEach(broker -> cluster.world().cut(broker.machine(), client.machine())));
  }

  private static void onFirst(
      Class<?> type, SimCluster cluster, SimClient client, Consumer<Transmission> action) {
    AtomicBoolean seen = new AtomicBoolean();
    cluster
        .world()
        .tap(
            sent -> {
              if (sent.from().equals(client.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && type.isInstance(call.request())
                  && !seen.getAndSet(true)) {
                action.accept(sent);
              }
            });
  }

  private CompletableFuture<?> unanswered(Class<?> type, Supplier<CompletableFuture<?>> call) {
    loseAnswerTo(type, cluster, first);
    CompletableFuture<?> answer = call.get();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(answer).isNotDone();
    return answer;
  }

  private void assertEndsUnknown(CompletableFuture<?> resent) {
    cluster.world().heal();
    assertThat(cluster.awaitFailure(resent))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.CONFLICT, Outcome.UNKNOWN);
  }

  private void joinAndLeave() {
    cluster.await(
        cluster.await(cluster.client().join(GROUP, List.of(TOPIC), Start.EARLIEST)).leave());
  }
}
