package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.workload.Arrivals;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.TimeSpan;
import dev.keel.lab.benchmark.workload.WorkloadFile;
import dev.keel.lab.checker.rules.ViolationKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Builds the traces of an imaginary run. It begins with every event offered on time, acknowledged 2
 * ms later and stored in order. A test changes that, and says who read and committed what.
 */
final class TraceFixture {
  static final long MS = 1_000_000;

  record Planned(int id, long nanos, int topic, int key, int feed) {
    boolean isIn(double fromS, double toS) {
      return TimeSpan.ofSeconds(fromS, toS).contains(nanos);
    }
  }

  record Publish(long offeredNanos, long answeredNanos, CallResult answer) {}

  final Population population;
  final List<Planned> events = new ArrayList<>();
  final Map<Planned, Publish> publishes = new HashMap<>();
  final List<Planned> log;

  private final List<Consumer<TraceRecorder>> rows = new ArrayList<>();
  private final Map<Integer, Long> ordinals = new HashMap<>();

  TraceFixture(String workload) {
    population = Population.of(WorkloadFile.parse(workload));
    for (Arrivals next = new Arrivals(population); next.next(); ) {
      Planned event =
          new Planned(events.size(), next.intendedNanos(), next.topic(), next.key(), next.feed());
      events.add(event);
      publishes.put(event, new Publish(event.nanos(), event.nanos() + 2 * MS, CallResult.OK));
    }
    log = new ArrayList<>(events);
  }

  /** One life of a member, under one generation. */
  final class Reader {
    private final int member;
    private final int life;
    private final long generation;

    private Reader(int member, int life, long generation) {
      this.member = member;
      this.life = life;
      this.generation = generation;
    }

    void holds(Planned event, long polledNanos, long heldNanos) {
      long ordinal = ordinals.merge(member, 1L, Long::sum) - 1;
      add(
          trace ->
              trace.delivered(
                  event.id(),
                  event.topic(),
                  event.key(),
                  member,
                  life,
                  ordinal,
                  generation,
                  polledNanos,
                  heldNanos));
    }

    void reads(List<Planned> some, double atS) {
      some.forEach(event -> holds(event, TimeSpan.nanos(atS), TimeSpan.nanos(atS)));
    }

    /** A commit of all that it has read so far, begun when it was due. */
    void commits(double startS, double endS, CallResult answer) {
      long ordinal = ordinals.getOrDefault(member, 0L);
      add(
          trace ->
              trace.committed(
                  member,
                  life,
                  ordinal,
                  TimeSpan.nanos(startS),
                  TimeSpan.nanos(startS),
                  TimeSpan.nanos(endS),
                  answer));
    }
  }

  Reader reader(int member, int life, long generation) {
    return new Reader(member, life, generation);
  }

  /** The group's first member. */
  Reader readerOf(int group) {
    return reader(
        population.members().stream().map(Population.Member::group).toList().indexOf(group), 0, 1);
  }

  /** Every group reads all that is stored, each event after a wait that the test chooses. */
  void allGroupsRead(BiFunction<Planned, Integer, Long> waitNanos) {
    List<Reader> readers =
        IntStream.range(0, population.groups().size()).mapToObj(this::readerOf).toList();
    for (Planned event : log) {
      for (int group : population.topics().get(event.topic()).groups()) {
        readers
            .get(group)
            .holds(event, event.nanos() + MS, event.nanos() + waitNanos.apply(event, group));
      }
    }
  }

  void add(Consumer<TraceRecorder> row) {
    rows.add(row);
  }

  void makeUnreadable(Planned event) {
    rows.add(recorder -> recorder.unreadable(event.topic(), event.key()));
  }

  Scores judge(Path folder) {
    return judge(folder, 0);
  }

  /**
   * Rows are dealt to two processes, the later ones first: the analyzer must not rely on their
   * order.
   */
  Scores judge(Path folder, long clockErrorNanos) {
    List<Path> traces = List.of(folder.resolve("one"), folder.resolve("other"));
    try (TraceRecorder one = new TraceRecorder(traces.get(0), population);
        TraceRecorder other = new TraceRecorder(traces.get(1), population)) {
      publishes.forEach(
          (event, sent) ->
              one.sent(
                  event.id(),
                  event.topic(),
                  event.key(),
                  sent.offeredNanos(),
                  sent.offeredNanos() - event.nanos(),
                  sent.answeredNanos(),
                  sent.answer()));
      for (int i = rows.size() - 1; i >= 0; i--) {
        rows.get(i).accept(i % 2 == 0 ? one : other);
      }
      log.forEach(event -> other.audited(event.id(), event.topic(), event.key()));
    }
    return RunAnalyzer.judge(population, traces, clockErrorNanos, folder.resolve("scratch"));
  }

  static Map<ViolationKind, Long> breaches(Scores scores) {
    return scores.violations().stream()
        .collect(Collectors.toMap(Scores.Violations::kind, Scores.Violations::count));
  }
}
