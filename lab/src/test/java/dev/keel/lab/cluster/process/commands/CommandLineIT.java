package dev.keel.lab.cluster.process.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.cli.terminal.Deadline;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.protocol.cluster.VersionRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client commands, against one cluster. Each test has topics and groups of its own. */
class CommandLineIT {
  @AutoClose private static final DevClusterFixture CLUSTER = DevClusterFixture.start();

  @Test
  void aTopicIsMadeChangedSplitMergedAndDeleted() {
    JsonNode made = keel("topic create life --retention 7d --json").json();
    assertThat(made.get("retentionMs").asLong()).isEqualTo(Duration.ofDays(7).toMillis());
    assertThat(keel("topic list").lines()).contains("life");

    keel("topic alter life --retention-size 10GiB").lines();
    assertThat(keel("topic describe life").lines())
        .contains("Retention        7d", "Retention size   10GiB");

    assertThat(keel("topic split life --key k --json").json().get("ranges")).hasSize(2);
    assertThat(keel("topic merge life --key k --json").json().get("ranges")).hasSize(1);

    assertThat(keel("topic revive life").sentence(2)).contains("will be lost", "--accept-loss");
    assertThat(keel("topic revive life --accept-loss").sentence(1)).contains("no range to revive");

    assertThat(keel("topic delete life").lines()).containsExactly("Deleted topic life.");
    assertThat(keel("topic list --json").json().get("topics"))
        .noneMatch(name -> name.asText().equals("life"));
  }

  @Test
  void bytesPassUnchanged() {
    keel("topic create raw").lines();
    byte[] input = {'k', -1, '\t', 0, '\t', -2, '\r', '\n'};
    CLUSTER
        .launch("produce", "raw", "--input", "raw")
        .type(input)
        .type("alone".getBytes(UTF_8))
        .finish()
        .lines();

    Bytes output = keel("consume raw --max 2").output();
    assertThat(output.slice(0, input.length)).isEqualTo(Bytes.wrap(input));
    assertThat(output.toUtf8()).endsWith("\n\talone\n");
    assertThat(keel("consume raw --max 1 --json").json().get("keyBase64").asText())
        .isEqualTo("a/8=");
  }

  @Test
  void moreThanTheProducersBufferArrivesOnceInEachKeysOrder() {
    keel("topic create bulk --min-ranges 4").lines();
    List<String> sent = lines(200_000);
    assertThat(produce("bulk", sent).lines()).containsExactly("Stored 200000 records.");

    assertThat(byKey(keel("consume bulk --max 200000").lines())).isEqualTo(byKey(sent));
  }

  @Test
  void aReaderResumesFromTheCursorThatItWasTold() {
    List<String> sent = fill("resumed", 10);
    CommandResult first = keel("consume resumed --max 4");
    CommandResult rest = keel("consume resumed --idle 1s --from " + cursorOf(first));

    assertThat(first.lines()).isEqualTo(sent.subList(0, 4));
    assertThat(rest.lines()).isEqualTo(sent.subList(4, 10));
    assertThat(keel("consume resumed --idle 0 --from latest").lines()).isEmpty();
    assertThat(keel("consume resumed --max 10 --from 2020-01-01T00:00:00Z").lines())
        .isEqualTo(sent);
  }

  @Test
  void aGroupCarriesOnWhereItStoppedUntilItIsDeleted() {
    List<String> sent = fill("shared", 10);
    assertThat(keel("consume shared --group team --max 4").lines()).isEqualTo(sent.subList(0, 4));

    assertThat(keel("group list").lines()).contains("team");
    assertThat(keel("group describe team").stdout())
        .containsPattern("Lag +6 records")
        .contains("! The group has records to read, and no members.");
    Pattern sampled = Pattern.compile("team +\\S+ +6 +0 +broker-");
    assertThat(
            Deadline.after(TestProcess.PATIENCE)
                .await(() -> sampled.matcher(keel("group lag").stdout()).find()))
        .as("group lag shows the group's six records")
        .isTrue();
    assertThat(keel("consume shared --group team --max 6").lines()).isEqualTo(sent.subList(4, 10));

    assertThat(keel("group delete team").lines()).containsExactly("Deleted group team.");
    assertThat(keel("group describe team").sentence(1)).contains("team");
  }

  @Test
  void theStatusNamesAGroupThatRetentionHasStoppedButDoesNotWaitForIt() {
    fill("brief", 10);
    keel("consume brief --group overtaken --max 1").lines();
    keel("topic alter brief --retention 6s").lines();

    Pattern named = Pattern.compile("! Groups that are stopped, .*overtaken");
    assertThat(
            Deadline.after(TestProcess.PATIENCE)
                .await(() -> named.matcher(keel("cluster status").stdout()).find()))
        .isTrue();
    assertThat(keel("cluster status --wait 30s").lines()).anyMatch(named.asPredicate());

    keel("group delete overtaken").lines();
    assertThat(keel("cluster status").stdout()).doesNotContain("overtaken");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT", "TERM"})
  void anInterruptedMemberCommitsAndLeaves(String signal) {
    List<String> sent = fill(signal, 3);
    TestProcess member =
        CLUSTER.launch("consume", signal, "--group", signal).awaitOutput(sent.getLast());
    assertThat(keel("group describe " + signal).stdout()).contains("100.0%");

    assertThat(member.stop(signal).lines()).isEqualTo(sent);
    assertThat(lagOfEmptyGroup(signal)).isZero();
  }

  @Test
  void aClosedInputIsEmpty() {
    keel("topic create unfed").lines();

    assertThat(shell("\"$0\" produce unfed --server " + CLUSTER.servers() + " <&-").lines())
        .containsExactly("Stored 0 records.");
  }

  /** Brokers look names up as the command does. The JVM's own cache would outlast the wait. */
  @Test
  void aHostNameThatMovesIsLookedUpAgain() throws IOException {
    int port = Integer.parseInt(CLUSTER.servers().split("[:,]", -1)[1]);
    Path hosts = CLUSTER.sandbox().directory().resolve("hosts");
    Files.writeString(hosts, "127.0.0.2 keel-0\n");
    TestProcess status;
    try (var oldHost = new ServerSocket(port, 1, InetAddress.getByName("127.0.0.2"))) {
      oldHost.setSoTimeout(60_000);
      status =
          CLUSTER
              .sandbox()
              .keel(
                  Map.of("KEEL_JAVA_OPTS", "-Djdk.net.hosts.file=" + hosts),
                  "cluster",
                  "status",
                  "--wait",
                  "25s",
                  "--server",
                  "keel-0:" + port);
      oldHost.accept().close();
    }

    Files.writeString(hosts, "127.0.0.1 keel-0\n");

    assertThat(status.finish().lines()).isNotEmpty();
  }

  @Test
  void aGroupThatHasAPositionSaysThatItPassesOverTheStart() {
    List<String> sent = fill("begun", 2);
    String consume = "consume begun --group begun --max 1 --from earliest";
    assertThat(keel(consume).stderr()).isEmpty();

    CommandResult again = keel(consume);

    assertThat(again.lines()).containsExactly(sent.getLast());
    assertThat(again.stderr()).contains("--from counts only for a new group");
  }

  @Test
  void whatCouldNotBeWrittenIsNotCommitted() {
    fill("unread", 3);
    String consume = "\"$0\" consume unread --group unread --server " + CLUSTER.servers();

    // The loop ends only once head has gone, so the consumer finds the pipe closed.
    CommandResult closed =
        shell("set -o pipefail; { while echo; do :; done; " + consume + "; } | head -n 1");
    assertThat(closed.lines()).containsExactly("");
    assertThat(lagOfEmptyGroup("unread")).isEqualTo(3);

    assertThat(shell(consume + " >/dev/full").sentence(1)).contains("cannot be written");
    assertThat(lagOfEmptyGroup("unread")).isEqualTo(3);
  }

  @Test
  void aMemberThatIsStuckInAWriteStillLeavesWhenInterrupted() {
    keel("topic create stuck").lines();
    produce("stuck", List.of("more than a pipe holds".repeat(20_000))).lines();

    CommandResult ran =
        shell(
            """
            mkfifo pipe; exec 3<>pipe
            export KEEL_JAVA_OPTS=-XX:ActiveProcessorCount=2 # The common pool then has one thread.
            "$0" consume stuck --group stuck --server %s >pipe &
            read -n 1 -u 3; kill -s INT $!; wait $!
            """
                .formatted(CLUSTER.servers()));

    assertThat(ran.status()).isZero();
    assertThat(lagOfEmptyGroup("stuck")).isEqualTo(1);
  }

  @Test
  void aCursorThatRetentionHasOvertakenIsRefusedUnlessSkipped() {
    keel("topic create brief --retention 1s").lines();
    String start = cursorOf(keel("consume brief --idle 0"));
    produce("brief", List.of("k\told")).lines();
    String consume = "consume brief --idle 0 --from " + start;
    assertThat(Deadline.after(TestProcess.PATIENCE).await(() -> keel(consume).status() != 0))
        .isTrue();

    assertThat(keel(consume).sentence(1)).contains("--skip-expired");
    keel("topic alter brief --retention 0").lines();
    produce("brief", List.of("k\tnew")).lines();
    assertThat(keel("consume brief --max 1 --skip-expired --from " + start).lines())
        .containsExactly("k\tnew");
  }

  @Test
  void anOversizedRecordStopsTheProducerAndIsNotStored() {
    keel("topic create large").lines();
    CommandResult ran =
        produce("large", List.of("k\tbefore", "k\t" + "x".repeat(1 << 20), "k\tafter"));

    assertThat(ran.sentence(1)).contains("1MiB", "line 2", "1 record stored");
    assertThat(keel("consume large --idle 1s").lines()).containsExactly("k\tbefore");
  }

  @Test
  void aDamagedOrForeignCursorIsRefused() {
    fill("mine", 1);
    fill("theirs", 1);
    String cursor = cursorOf(keel("consume mine --max 1"));

    assertThat(keel("consume theirs --from " + cursor).sentence(1)).contains("another topic");
    assertThat(keel("consume mine --from " + cursor.substring(1)).sentence(2)).contains("damaged");
  }

  @Test
  void aNewClusterIsAtTheFeatureLevelOfItsBuild() {
    assertThat(keel("cluster upgrade").stdout())
        .contains("feature level " + VersionRange.FEATURE_LEVELS.highest());
  }

  @Test
  void theClusterIsFoundByTheFlagWhereverItStands() {
    String nobody = CLUSTER.sandbox().ports().address(10);
    for (String line : List.of("%s cluster status", "cluster %s status", "cluster status %s")) {
      assertThat(keel(line.formatted("--server " + nobody)).sentence(1)).contains(nobody);
    }
    assertThat(keel("cluster status").stdout())
        .contains("64 of 64")
        .containsPattern("broker-2 +up");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | produce absent                   | absent
          1 | consume absent                   | absent
          1 | consume absent --group g         | absent
          1 | topic describe absent            | absent
          1 | group delete absent              | absent
          1 | cluster init                     | already
          2 | topic create a/b                 | cannot name a topic
          2 | consume t --group .g             | cannot name a group
          2 | topic create t --retention 5     | not a duration
          2 | topic create t --min-ranges 0    | from 1 to 1024
          2 | topic alter t                    | a setting
          2 | topic split t                    | --key
          2 | topic lsit                       | keel topic --help
          2 | consume t --max 0                | --max
          2 | topic list --server nowhere      | HOST:PORT
          2 | dev --brokers 2                  | at least 3
          2 | broker --data d                  | --listen
          """)
  void aMistakeGetsOneSentence(int status, String command, String words) {
    CommandResult ran = keel(command);

    assertThat(ran.sentence(status)).contains(words);
    assertThat(ran.stdout()).isEmpty();
  }

  @Test
  void aMistypedWordGetsASuggestion() {
    fill("departures", 1);
    keel("consume departures --group customs --max 1").lines();

    assertThat(keel("topic lsit").sentence(2)).contains("did you mean 'list'?");
    assertThat(keel("consume departures --gruop g").sentence(2))
        .contains("did you mean '--group'?");
    assertThat(keel("produce depatrures").sentence(1)).contains("did you mean 'departures'?");
    assertThat(keel("group describe custom").sentence(1)).contains("did you mean 'customs'?");
  }

  @Test
  void bashCompletesACommand() {
    String script =
        "source <($0 completion); COMP_LINE='keel topic de'; COMP_WORDS=(keel topic de); COMP_CWORD=2; _complete_keel; echo ${COMPREPLY[*]}";

    assertThat(shell(script).stdout().strip().split(" "))
        .containsExactlyInAnyOrder("delete", "describe");
  }

  private static CommandResult keel(String line) {
    return CLUSTER.keel(line.split(" "));
  }

  private static CommandResult shell(String script) {
    List<String> command =
        List.of("bash", "-c", "trap '' PIPE; " + script, Sandbox.KEEL.toString());
    return CLUSTER.sandbox().start(Map.of(), command).finish();
  }

  private static CommandResult produce(String topic, List<String> lines) {
    byte[] input = lines.stream().collect(joining("\n", "", "\n")).getBytes(UTF_8);
    return CLUSTER.launch("produce", topic).type(input).finish();
  }

  private static List<String> fill(String topic, int count) {
    keel("topic create " + topic).lines();
    produce(topic, lines(count)).lines();
    return lines(count);
  }

  private static List<String> lines(int count) {
    return IntStream.range(0, count).mapToObj(i -> "key-" + i % 50 + "\tvalue-" + i).toList();
  }

  private static Map<String, List<String>> byKey(List<String> lines) {
    return lines.stream().collect(groupingBy(line -> line.substring(0, line.indexOf('\t'))));
  }

  private static String cursorOf(CommandResult reader) {
    assertThat(reader.stderr()).startsWith("To resume, use --from ");
    return reader.stderr().substring(reader.stderr().lastIndexOf(' ')).strip();
  }

  private static long lagOfEmptyGroup(String group) {
    JsonNode description = keel("group describe --json " + group).json();
    assertThat(description.get("members")).isEmpty();
    return description.get("lag").get("records").asLong();
  }
}
