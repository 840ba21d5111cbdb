package dev.keel.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.KeelClient;
import dev.keel.lab.history.Event;
import dev.keel.lab.history.Verdict;
import dev.keel.lab.process.DevCluster;
import dev.keel.lab.recording.Place;
import dev.keel.lab.recording.RecordedReader;
import dev.keel.lab.recording.Recorder;
import dev.keel.lab.traffic.Cargo;
import dev.keel.lab.traffic.Mix;
import dev.keel.lab.traffic.Role;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicSettings;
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

/** Recorded clients at work on a dev cluster, for a test that does its own faults. */
final class Rehearsal implements AutoCloseable {
  static final String TOPIC = "arrivals";
  static final String GROUP = "billing";
  static final Cargo CARGO = new Cargo(48, 1_000, 100);
  static final Patience PATIENCE = new Patience(List::of);

  final DevCluster cluster = DevCluster.start();
  final KeelClient keel = KeelClient.connect(cluster.servers());
  final Recorder recorder = new Recorder(System::nanoTime);
  final Clients clients;

  private final List<String> topics;
  private final Onlooker onlooker;

  /** One topic and one group, whose members stay. */
  Rehearsal(TopicSettings settings) {
    this(
        new Mix(
            new LinkedHashMap<>(Map.of(TOPIC, settings)),
            CARGO,
            List.of(GROUP),
            Duration.ofMillis(20),
            Duration.ofMillis(300),
            Integer.MAX_VALUE / 3,
            false));
  }

  Rehearsal(Mix mix) {
    topics = List.copyOf(mix.topics().keySet());
    onlooker = new Onlooker(recorder, keel.admin(), mix.groups());
    clients =
        new Clients(
            new FarGround(Address.parseAll(cluster.servers()), news -> {}),
            mix,
            recorder,
            PATIENCE);
    clients.createTopics();
    for (Duration timeout :
        List.of(Duration.ofMinutes(1), Duration.ofMinutes(1), Duration.ofMillis(50))) {
      clients.staff("feeds", Quarter.OPEN, new Role.Feeding(timeout));
    }
  }

  void startThreeMembers() {
    for (Role role :
        List.of(new Role.Billing(0), new Role.Billing(0), new Role.BillingByToken(0))) {
      clients.staff("members", Quarter.OPEN, role);
    }
  }

  /** Reads from a place until it has come to all of these records, and leaves the reader open. */
  RecordedReader read(Place place, List<Event> wanted) {
    return readOn(open(TOPIC, place), wanted);
  }

  RecordedReader readOn(RecordedReader reader, List<Event> wanted) {
    return readOn(reader, wanted, event -> event);
  }

  /**
   * Ends the traffic, and gives its last records. Then it reads from each committed cursor that was
   * noted, which shows the checker where that stood for every key.
   */
  List<Event> finish() {
    List<Place> committed = onlooker.finish();
    List<Event> last = clients.finish();
    for (String topic : topics) {
      List<Event> wanted = last.stream().filter(word -> word.key().topic().equals(topic)).toList();
      committed.parallelStream()
          .forEach(place -> readOn(open(topic, place), wanted, Event::key).close());
    }
    return last;
  }

  /** Tries until it is ok. Every attempt is in the history. */
  static <T> T ok(Supplier<CompletableFuture<Result<T>>> call) {
    List<T> answers = new ArrayList<>();
    PATIENCE.until("a call was ok", () -> call.get().join().map(answers::add) instanceof Result.Ok);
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
    onlooker.close();
    clients.close();
    keel.close();
    cluster.close();
  }

  private RecordedReader open(String topic, Place place) {
    return ok(() -> RecordedReader.open(recorder, keel, topic, place));
  }

  /** Reads until it has come to a record like each of these. */
  private static RecordedReader readOn(
      RecordedReader reader, List<Event> wanted, Function<Event, Object> likeness) {
    Set<Object> missing = new HashSet<>(wanted.stream().map(likeness).toList());
    for (Deadline end = Deadline.after(Patience.LIMIT); !missing.isEmpty() && !end.hasPassed(); ) {
      ok(() -> reader.poll(1_000, Duration.ofSeconds(1))).events().stream()
          .map(likeness)
          .forEach(missing::remove);
    }
    assertThat(missing).as("what a reader never came to").isEmpty();
    return reader;
  }
}
