package dev.keel.lab.cluster.process.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import dev.keel.cli.admin.InitRetryLoop;
import dev.keel.cli.terminal.Deadline;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.HttpScript;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keel.v1.KeelProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One set of scenarios for the clients of every language, on real brokers. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClientScenariosIT {
  @AutoClose private static final DevClusterFixture CLUSTER = DevClusterFixture.start();
  private static final String SERVERS = CLUSTER.grpcServers();

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  /** The samples find their packages as they would after {@code npm install}. */
  @BeforeAll
  static void installTheNodeClient() throws IOException {
    Path build = ClientRuntime.HOME.resolve("bin/build-node-client");
    assertSucceeds(CLUSTER.sandbox().start(Map.of(), List.of(build.toString())));
    Path client = ClientRuntime.NODE.directory();
    Path modules = Files.createDirectory(CLUSTER.sandbox().directory().resolve("node_modules"));
    Files.createSymbolicLink(modules.resolve("keel-client"), client);
    Files.createSymbolicLink(modules.resolve("libsql"), client.resolve("node_modules/libsql"));
  }

  /** {@code JavaSamplesIT} runs those of Java. */
  @ParameterizedTest
  @EnumSource
  void theSamplesOnItsPageRun(ClientRuntime language) throws IOException {
    String page =
        Files.readString(ClientRuntime.HOME.resolve("docs/" + language.id() + "-client.md"));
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
              .replace("bills.db", language.id() + ".db")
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
    try (var client = language.connect(CLUSTER)) {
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
    inParallel(
        List.of(ClientLanguage.values()),
        language -> {
          String topic = "stalled-" + language.id();
          try (var stalled = language.connect(CLUSTER);
              var other = language.connect(CLUSTER)) {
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

  /**
   * Each broker is killed in turn, so every client loses its gateway, writers and coordinator. The
   * languages run at once, through the same kills.
   */
  @Test
  @Order(Integer.MAX_VALUE)
  void everyRecordIsStoredOnceAndBilledOnceThroughKillsAndRebalances() {
    List<BillingLoad> loads = new CopyOnWriteArrayList<>();
    try {
      inParallel(
          List.of(ClientLanguage.values()),
          language -> loads.add(new BillingLoad(language, CLUSTER, threads)));
      for (int i = 0; i < 3; i++) {
        int broker = i;
        inParallel(loads, load -> load.addMember(broker));
        var billing = loads.stream().map(BillingLoad::keepBilling).toList();
        List<Runnable> recordUp = loads.stream().map(load -> load.recordDown(broker)).toList();
        CLUSTER.kill(broker);
        billing.forEach(CompletableFuture::join);
        inParallel(loads, BillingLoad::removeMember);
        CLUSTER.restart(broker);
        awaitReplicated();
        recordUp.forEach(Runnable::run);
      }
      inParallel(loads, BillingLoad::finishAndCheck);
    } finally {
      loads.forEach(BillingLoad::close);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"client.test", "old-brokers.test", "progress.test", "records.test"})
  void theNodeClientsOwnTestsPass(String file) {
    var node = ClientRuntime.NODE;

    assertSucceeds(CLUSTER.sandbox().start(node.environment(SERVERS), node.script(file)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"test_client", "test_old_brokers", "test_progress", "test_records"})
  void thePythonClientsOwnTestsPass(String file) {
    var python = ClientRuntime.PYTHON;

    assertSucceeds(CLUSTER.sandbox().start(python.environment(SERVERS), python.script(file)));
  }

  @Test
  void pythonsGeneratedModuleIsThatOfTheProtoFile() throws IOException {
    String program =
        "import sys, keel; sys.stdout.write(keel.keel_pb2.DESCRIPTOR.serialized_pb.hex())";
    var python = ClientRuntime.PYTHON;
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

  private <T> void inParallel(List<T> subjects, Consumer<T> step) {
    subjects.stream()
        .map(subject -> CompletableFuture.runAsync(() -> step.accept(subject), threads))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void assertSucceeds(TestProcess process) {
    assertThat(process.finish().status()).as(process.printed()).isZero();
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
}
