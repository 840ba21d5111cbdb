package dev.keel.lab.cluster.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.TopicSettings;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.Verdict;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.checker.recording.RecordedReader;
import dev.keel.lab.checker.recording.RecordedStart;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.traffic.ClientRole;
import dev.keel.lab.cluster.traffic.RecordContents;
import dev.keel.lab.cluster.traffic.TrafficMix;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Recorded clients running against a dev cluster, for a test that injects its own faults. */
final class RecordedLoad implements AutoCloseable {
  static final String TOPIC = "arrivals";
  static final String GROUP = "billing";
  static final RecordContents CONTENTS = new RecordContents(48, 1_000, 100);
  static final ClusterWaiter TIMEOUT = new ClusterWaiter(List::of);

  final DevClusterFixture cluster = DevClusterFixture.start();
  final InternalClient keel = InternalClient.connect(cluster.servers());
  final HistoryRecorder recorder = new HistoryRecorder(System::nanoTime);
  final RoundClients clients;

  private final List<String> topics;
  private final CommitObserver commitObserver;

  /** One topic and one group, whose members stay. */
  RecordedLoad(TopicSettings settings) {
    this(
        new TrafficMix(
            new LinkedHashMap<>(Map.of(TOPIC, settings)),
            CONTENTS,
            List.of(GROUP),
            Duration.ofMillis(20),
            Duration.ofMillis(300),
            Integer.MAX_VALUE / 3,
            false));
  }

  RecordedLoad(TrafficMix mix) {
    topics = List.copyOf(mix.topics().keySet());
    commitObserver = new CommitObserver(recorder, keel.clusterAdmin(), mix.groups());
    clients =
        new RoundClients(
            new RemoteCluster(Address.parseAll(cluster.servers()), news -> {}),
            mix,
            recorder,
            TIMEOUT);
    clients.createTopics();
    for (Duration timeout :
        List.of(Duration.ofMinutes(1), Duration.ofMinutes(1), Duration.ofMillis(50))) {
      clients.startClients("feeds", ClientZone.OPEN, new ClientRole.Feeding(timeout));
    }
  }

  void startThreeMembers() {
    for (ClientRole role :
        List.of(
            new ClientRole.Billing(0),
            new ClientRole.Billing(0),
            new ClientRole.BillingByToken(0))) {
      clients.startClients("members", ClientZone.OPEN, role);
    }
  }

  /** Reads from a place until it has come to all of these records, and leaves the reader open. */
  RecordedReader read(RecordedStart recordedStart, List<AppRecord> wanted) {
    return readOn(open(TOPIC, recordedStart), wanted);
  }

  RecordedReader readOn(RecordedReader reader, List<AppRecord> wanted) {
    return readOn(reader, wanted, event -> event);
  }

  /**
   * Ends the traffic, and gives its last records. Then it reads from each committed cursor that was
   * noted, which shows the checker where that stood for every key.
   */
  List<AppRecord> finish() {
    List<RecordedStart> committed = commitObserver.finish();
    List<AppRecord> last = clients.finish();
    for (String topic : topics) {
      List<AppRecord> wanted =
          last.stream().filter(word -> word.key().topic().equals(topic)).toList();
      committed.parallelStream()
          .forEach(
              recordedStart -> readOn(open(topic, recordedStart), wanted, AppRecord::key).close());
    }
    return last;
  }

  /** Tries until it is ok. Every attempt is in the history. */
  static <T> T ok(Supplier<CompletableFuture<Result<T>>> call) {
    List<T> answers = new ArrayList<>();
    TIMEOUT.until("a call was ok", () -> call.get().join().map(answers::add) instanceof Result.Ok);
    return answers.getFirst();
  }

  Verdict check() {
    clients.audit();
    Verdict verdict = recorder.history().check();
    System.out.println("Reached " + verdict.reached());
    return verdict;
  }

  @Override
  public void close() {
    commitObserver.close();
    clients.close();
    keel.close();
    cluster.close();
  }

  private RecordedReader open(String topic, RecordedStart recordedStart) {
    return ok(() -> RecordedReader.open(recorder, keel, topic, recordedStart));
  }

  /** Reads until it has come to a record like each of these. */
  private static RecordedReader readOn(
      RecordedReader reader, List<AppRecord> wanted, Function<AppRecord, Object> likeness) {
    Set<Object> missing = new HashSet<>(wanted.stream().map(likeness).toList());
    for (Deadline end = Deadline.after(ClusterWaiter.LIMIT);
        !missing.isEmpty() && !end.hasPassed(); ) {
      ok(() -> reader.poll(1_000, Duration.ofSeconds(1))).events().stream()
          .map(likeness)
          .forEach(missing::remove);
    }
    assertThat(missing).as("what a reader never came to").isEmpty();
    return reader;
  }
}
