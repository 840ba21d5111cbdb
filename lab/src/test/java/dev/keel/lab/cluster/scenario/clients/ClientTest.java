package dev.keel.lab.cluster.scenario.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.Admin;
import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.GroupInfo;
import dev.keel.client.KeelClient;
import dev.keel.client.Page;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.Receipt;
import dev.keel.client.RecordId;
import dev.keel.client.Start;
import dev.keel.client.TopicInfo;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.NewRecord;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.TopicId;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClientTest {
  private static final Duration A_MINUTE = Duration.ofMinutes(1);

  private final SimCluster cluster = new SimCluster(1);
  private final SimClient client = cluster.newClient();
  private final InternalClient keel = client.keel();

  @BeforeEach
  void createTheTopic() {
    cluster.createTopic("arrivals");
  }

  @Test
  void thousandsOfProducersAndMembersShareOneConnectionToEachBroker() {
    var members = joinGroups(2000);
    IntStream.range(0, 2000)
        .mapToObj(i -> keel.producer().send("arrivals", "a", "a" + i))
        .toList()
        .forEach(cluster::await);
    members.stream()
        .map(member -> member.poll(1, A_MINUTE))
        .toList()
        .forEach(poll -> assertThat(cluster.await(poll).records()).hasSize(1));
    cluster.runFor(A_MINUTE);
    long before = client.machine().framesSent();

    cluster.runFor(A_MINUTE);

    assertThat(client.machine().openConnections()).isLessThanOrEqualTo(3);
    assertThat(client.machine().pendingTimers()).isLessThan(10);
    assertThat(client.machine().framesSent() - before).isLessThan(600);
  }

  @Test
  void anOutageCostsFramesForEachBrokerAndNotForEachMember() {
    var members = joinGroups(500);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.brokers().subList(0, 2).forEach(broker -> broker.machine().kill());
    cluster.runFor(Duration.ofSeconds(15));
    long before = client.machine().framesSent();

    cluster.runFor(A_MINUTE);
    assertThat(client.machine().framesSent() - before).isLessThan(2000);

    cluster.brokers().subList(0, 2).forEach(SimBroker::start);
    cluster.publish("arrivals", "a1");
    members.forEach(
        member -> assertThat(cluster.await(member.poll(1, A_MINUTE)).records()).hasSize(1));
  }

  @Test
  void trafficToOtherRangesDoesNotHurryTheRetriesOfOneThatCannotBeReached() {
    cluster.createTopic("departures", TopicSettings.DEFAULT.withMinRanges(16));
    var producer = keel.producer();
    var reader = cluster.await(keel.read("departures", Start.EARLIEST));
    var unreachable = cluster.othersThan(cluster.leaderFor("departures")).getFirst();
    Runnable traffic =
        () -> {
          for (int i = 0; i < 1000; i++) {
            var unused = producer.send("departures", "key-" + i, "value");
            cluster.await(reader.poll(100, Duration.ZERO));
            cluster.runFor(Duration.ofMillis(5));
          }
        };
    long start = client.machine().framesSent();
    traffic.run();
    long healthy = client.machine().framesSent() - start;

    cluster.world().partition(List.of(client.machine()), List.of(unreachable.machine()));
    cluster.runFor(Duration.ofSeconds(2));
    traffic.run();

    assertThat(client.machine().framesSent() - start - healthy).isLessThan(healthy);
  }

  @Test
  void silentSeedsDoNotEachCostTheirTimeout() {
    cluster
        .brokers()
        .subList(0, 2)
        .forEach(seed -> cluster.world().cut(client.machine(), seed.machine()));
    Duration start = cluster.world().now();

    cluster.await(keel.clusterAdmin().view());

    assertThat(cluster.world().now().minus(start)).isLessThan(Duration.ofMillis(500));
  }

  @Test
  void shuttingDownFinishesRecordsAndLeavesGroups() {
    joinGroups(1);
    var sent = keel.producer().send("arrivals", "a", "a1");

    cluster.await(keel.shutDown());

    assertThat(sent).isCompleted();
    assertThat(cluster.await(cluster.admin().describeGroup("group-0")).description().members())
        .isEmpty();
    assertThat(cluster.awaitFailure(keel.clusterAdmin().listTopics()).code())
        .isEqualTo(ErrorCode.CLOSED);
  }

  @Test
  void aClientThatIsShutDownInAnOutageFailsWhatRemainsAndLeavesItsLoopIdle() {
    var member = joinGroups(1).getFirst();
    var reader = cluster.await(keel.read("arrivals", Start.EARLIEST));
    cluster.brokers().forEach(broker -> broker.machine().kill());
    var outstanding =
        List.of(
            keel.producer().send("arrivals", "a", "a1"),
            member.poll(1, A_MINUTE),
            reader.poll(1, A_MINUTE));
    cluster.runFor(Duration.ofSeconds(1));

    cluster.await(keel.shutDown());

    outstanding.forEach(
        future -> assertThat(cluster.awaitFailure(future).code()).isEqualTo(ErrorCode.CLOSED));
    cluster.runFor(A_MINUTE);
    assertThat(client.machine().pendingTimers()).isZero();
    assertThat(client.machine().openConnections()).isZero();
  }

  @Test
  void aCallThatRacesWithTheEndOfTheLoopStillFails() {
    var stopped = keel.shutDown().thenRun(client.machine()::kill);
    var late = keel.producer().send("arrivals", "a", "a1");

    cluster.await(stopped);

    assertThat(cluster.awaitFailure(late))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.CLOSED, Outcome.REFUSED);
  }

  @Test
  void onRealThreadsEveryCallThatRacesWithCloseIsAnswered() {
    for (int round = 0; round < 20; round++) {
      var real = InternalClient.connect("127.0.0.1:1");
      var producer = real.producer();
      List<CompletableFuture<Receipt>> calls =
          IntStream.range(0, 4000)
              .parallel()
              .mapToObj(
                  i -> {
                    if (i == 2100) {
                      real.close();
                    }
                    return producer.send("no such name, so nothing is dialled", "a", "a1");
                  })
              .toList();

      assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
    }
  }

  @Test
  @SuppressWarnings({"NullAway", "FutureReturnValueIgnored"})
  void aNullIsThrownBackAtItsCallerAndHarmsNobodyElse() {
    var member = joinGroups(1).getFirst();
    var reader = cluster.await(keel.read("arrivals", Start.EARLIEST));
    var billing = new GroupName("billing");
    var someone = new MemberId(Generation.NONE, 1);
    List<Runnable> mistakes =
        List.of(
            () -> keel.producer().send(null, "a", "a1"),
            () -> keel.read(null, Start.EARLIEST),
            () -> keel.read("arrivals", null),
            () -> keel.read("arrivals", Start.from(null)),
            () -> member.commit(new DecodedCursor(null, null)),
            () ->
                member.commit(
                    new DecodedCursor(Collections.singletonMap(new TopicId(1), null), null)),
            () ->
                member.commit(
                    new DecodedCursor(Map.of(), new DecodedCursor.Issuer(null, null, null))),
            () -> keel.groupCalls().heartbeat(new MemberRef(null, someone)),
            () -> keel.groupCalls().heartbeat(new MemberRef(billing, new MemberId(null, 1))),
            () ->
                keel.groupCalls()
                    .commit(
                        new MemberRef(billing, someone), new FencingToken(null, null), null, true),
            () -> keel.producer().send("arrivals", new NewRecord(null, null, Map.of())),
            () -> keel.producer(ProducerOptions.DEFAULT.named(null, 0)),
            () -> keel.clusterAdmin().alterTopic("arrivals", null),
            () -> keel.clusterAdmin().split("arrivals", null),
            () -> keel.clusterAdmin().merge("arrivals", null),
            () -> keel.join(null, List.of("arrivals"), Start.EARLIEST),
            () -> keel.join("billing", List.of("arrivals"), null),
            () -> keel.groupCalls().leave(null),
            () -> keel.clusterAdmin().createTopic("departures", null),
            () -> keel.clusterAdmin().describeGroup(null),
            () -> reader.poll(1, null),
            () -> member.poll(1, null),
            () -> member.commit(null));

    mistakes.forEach(
        mistake -> assertThatThrownBy(mistake::run).isInstanceOf(NullPointerException.class));

    cluster.await(keel.producer().send("arrivals", "a", "a1"));
  }

  @Test
  void anApplicationManagesTopicsAndGroupsThroughThePublicApi() {
    KeelClient client = keel;
    Admin admin = client.admin();
    var settings = TopicSettings.DEFAULT.withMinRanges(2);
    assertThat(cluster.await(admin.createTopic("departures", settings)))
        .isEqualTo(new TopicInfo("departures", settings, 2, 0));

    cluster.await(client.producer().send("departures", "a", "a1"));
    var member = cluster.await(client.join("billing", List.of("departures"), Start.EARLIEST));
    Delivery delivery = cluster.await(member.poll(1, Duration.ofSeconds(5)));
    cluster.await(member.commit(delivery.cursor()));
    cluster.await(client.producer().send("departures", "a", "a2"));

    GroupInfo group = cluster.await(admin.describeGroup("billing"));
    assertThat(group.members()).isEqualTo(1);
    assertThat(group.lagRecords()).isEqualTo(1);
    Start saved = Start.parse(group.committed().toString());
    assertThat(saved).isEqualTo(Start.from(group.committed()));
    assertThat(cluster.readValues("departures", saved)).containsExactly("a2");

    cluster.await(admin.deleteTopic("departures"));
    assertThat(cluster.await(admin.listTopics())).doesNotContain("departures");
  }

  @Test
  void applicationsSeeNoPartitionOffsetRangeOrSegment() {
    var signatures =
        Stream.of(
                Producer.class,
                ProducerOptions.class,
                NewRecord.class,
                Reader.class,
                Page.class,
                ReadRecord.class,
                RecordId.class,
                GroupConsumer.class,
                Delivery.class,
                Assignment.class,
                Cursor.class,
                Start.class)
            .flatMap(type -> Arrays.stream(type.getMethods()))
            .map(Method::toGenericString)
            .map(signature -> signature.replaceAll("\\b([a-z]+\\.)+", "").toLowerCase(Locale.ROOT));

    assertThat(signatures)
        .noneMatch(Pattern.compile("partition|offset|range|segment").asPredicate());
  }

  private List<GroupConsumer> joinGroups(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> keel.join("group-" + i, List.of("arrivals"), Start.EARLIEST))
        .toList()
        .stream()
        .map(cluster::await)
        .toList();
  }
}
