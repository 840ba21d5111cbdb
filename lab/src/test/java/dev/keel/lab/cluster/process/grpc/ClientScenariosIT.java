package dev.keel.lab.cluster.process.grpc;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import dev.keel.cli.admin.InitRetryLoop;
import dev.keel.cli.terminal.Deadline;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.Verdict;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.HttpScript;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.v1.KeelProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One set of scenarios for the clients of every language, on real brokers. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClientScenariosIT {
  @AutoClose private static final DevClusterFixture CLUSTER = DevClusterFixture.start();
  private static final String SERVERS =
      IntStream.range(0, 3).mapToObj(CLUSTER::grpc).collect(joining(","));

  private final HistoryRecorder recorder = new HistoryRecorder(System::nanoTime);

  @ParameterizedTest
  @EnumSource
  void theSamplesOnItsPageRun(ClientLanguage language) throws IOException {
    String page =
        Files.readString(ClientLanguage.HOME.resolve("docs/" + language.id() + "-client.md"));
    var samples =
        Pattern.compile("(?s)```" + language.fence() + "\n(.*?)```\n\n```text\n(.*?)```")
            .matcher(page)
            .results()
            .toList();

    assertThat(samples).hasSize(3);
    for (var sample : samples) {
      assertThat(sample.group(1).lines().count()).isLessThan(15);
      var program =
          sample
              .group(1)
              .replace("billing", "billing-" + language.id())
              .replace("arrivals", "arrivals-" + language.id());
      var process =
          CLUSTER.sandbox().start(language.environment(SERVERS), language.commandFor(program));
      process.awaitOutput(sample.group(2)).handle().destroyForcibly();
    }
  }

  @ParameterizedTest
  @EnumSource
  void failuresKeepTheirCodeAndSpareOtherRecords(ClientLanguage language) {
    String topic = "strict-" + language.id();
    try (var client = new ClientDriver(language, SERVERS)) {
      List<String> small = List.of("key", "value");
      assertThat(client.call("send", topic, List.of(small)).get(0).toString())
          .contains("NO_SUCH_TOPIC", "refused");
      client.call("create", topic);

      JsonNode results =
          client.call(
              "send", topic, List.of(small, small, List.of("key", "x".repeat(1_100_000)), small));

      assertThat(results)
          .map(result -> result.path("code").asText())
          .containsExactly("", "", "TOO_LARGE", "");
      assertThatThrownBy(
              () -> {
                client.call("open", topic, "nonsense");
                client.call("read");
              })
          .isInstanceOfSatisfying(
              KeelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID_CURSOR));
    }
  }

  /** The languages run at once, since each must wait for a session to time out. */
  @Test
  void aMemberThatStopsPollingIsToldThatItMayNotBillAndJoinsAgain() {
    Stream.of(ClientLanguage.values())
        .parallel()
        .forEach(
            language -> {
              String topic = "stalled-" + language.id();
              try (var stalled = new ClientDriver(language, SERVERS);
                  var other = new ClientDriver(language, SERVERS)) {
                stalled.call("create", topic);
                stalled.call("send", topic, List.of(List.of("ship-7", "docked")));
                stalled.call("join", topic, topic, 1);
                JsonNode docked = nextRecords(stalled);
                var status = new HttpScript(CLUSTER.brokers());
                assertThat(
                        Deadline.after(TestProcess.PATIENCE)
                            .await(
                                () ->
                                    status
                                        .ask("GET /v1/groups/" + topic)
                                        .ok()
                                        .get("members")
                                        .isEmpty()))
                    .isTrue();
                other.call("join", topic, topic, 300_000);
                assertThat(nextRecords(other)).isEqualTo(docked);
                assertThat(other.call("commit").asBoolean()).isTrue();
                other.call("leave");

                assertThat(stalled.call("poll").get("records")).isEmpty();
                assertThat(stalled.call("commit").asBoolean()).isFalse();

                stalled.call("send", topic, List.of(List.of("ship-7", "sailed")));
                assertThat(nextRecords(stalled))
                    .map(record -> record.get(3).asText())
                    .containsExactly("sailed");
              }
            });
  }

  /** Each broker is killed in turn, so every client loses its gateway, writers and coordinator. */
  @ParameterizedTest
  @EnumSource
  @Order(Integer.MAX_VALUE)
  void everyRecordIsStoredOnceAndBilledOnceThroughKillsAndRebalances(ClientLanguage language)
      throws Exception {
    String topic = "load-" + language.id();
    try (var admin = new ClientDriver(language, SERVERS)) {
      admin.call("create", topic);
    }
    var sent = new AtomicInteger();
    var billed = new AtomicInteger();
    var healed = new AtomicBoolean();
    var threads = Executors.newCachedThreadPool();
    try (var feed = recorded(language, topic, "feed");
        var reader = recorded(language, topic, "reader");
        var steady = recorded(language, topic, "steady")) {
      Future<?> feeding =
          threads.submit(
              () -> {
                while (!healed.get()) {
                  feed.send(sent.get(), sent.get() + 20);
                  sent.addAndGet(20);
                }
              });
      Future<?> billing =
          threads.submit(
              () -> {
                steady.join();
                while (!feeding.isDone() || billed.get() < sent.get()) {
                  billed.addAndGet(steady.bill());
                }
                steady.leave();
              });
      for (int broker = 0; broker < 3; broker++) {
        try (var visitor = recorded(language, topic, "visitor-" + broker)) {
          visitor.join();
          billSome(visitor, billed);
          reader.readUpTo(sent.get());
          Future<?> visiting =
              threads.submit(() -> IntStream.range(0, 20).forEach(i -> billSome(visitor, billed)));
          var down =
              recorder
                  .faults()
                  .begin(FaultEffect.DOWN, List.of(CLUSTER.brokers().get(broker).id()));
          CLUSTER.kill(broker);
          visiting.get();
          visitor.leave();
          reader.readUpTo(sent.get());
          CLUSTER.restart(broker);
          awaitReplicated();
          down.end();
        }
      }
      recorder.faults().healed(List.of(topic));
      healed.set(true);
      feeding.get();
      billing.get();
      reader.readUpTo(sent.get());
      reader.finishReading();
    } finally {
      threads.shutdownNow();
    }

    audit(topic);
    Verdict verdict = recorder.history().check();
    System.out.println(
        language + " billed " + billed + " records, and reached " + verdict.reached());
    assertThat(verdict.violations()).isEmpty();
    assertThat(billed).hasValue(sent.get());
  }

  @Test
  void pythonsGeneratedModuleIsThatOfTheProtoFile() throws IOException {
    String program =
        "import sys, keel; sys.stdout.write(keel.keel_pb2.DESCRIPTOR.serialized_pb.hex())";
    var python = ClientLanguage.PYTHON;
    var process = CLUSTER.sandbox().start(python.environment(SERVERS), python.commandFor(program));
    process.finish();
    FileDescriptorProto expected = KeelProto.getDescriptor().toProto();

    assertThat(
            FileDescriptorProto.parseFrom(ByteString.fromHex(process.printed())).toBuilder()
                .setName(expected.getName())
                .build())
        .as("docs/python-client.md says how to generate it again")
        .isEqualTo(expected);
  }

  private RecordedDriver recorded(ClientLanguage language, String topic, String role) {
    return new RecordedDriver(new ClientDriver(language, SERVERS), recorder, topic, role);
  }

  private static void billSome(RecordedDriver member, AtomicInteger billed) {
    int count;
    do {
      count = member.bill();
    } while (count == 0);
    billed.addAndGet(count);
  }

  private static JsonNode nextRecords(ClientDriver member) {
    return Stream.generate(() -> member.call("poll").get("records"))
        .filter(records -> !records.isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private static void awaitReplicated() {
    try (InternalClient client = InternalClient.connect(CLUSTER.servers())) {
      assertThat(
              Deadline.after(TestProcess.PATIENCE)
                  .await(
                      () ->
                          InitRetryLoop.serving(client.clusterAdmin()).isPresent()
                              && client.clusterAdmin().clusterStatus().join().underReplicated()
                                  == 0))
          .isTrue();
    }
  }

  /** Through the Java client, so that no bug of the client under test can hide another. */
  private void audit(String topic) {
    try (InternalClient client = InternalClient.connect(CLUSTER.servers());
        Reader reader = client.read(topic, Start.EARLIEST).join()) {
      recorder.audit(
          Stream.generate(() -> reader.poll(10_000, Duration.ofSeconds(1)).join().records())
              .takeWhile(records -> !records.isEmpty())
              .flatMap(List::stream)
              .toList());
    }
  }
}
