package dev.keel.lab.cluster.scenario.reading;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Page;
import dev.keel.client.Producer;
import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.Tuple;

/** Random histories of appends, splits, merges, rolls and changes of holder, on a whole cluster. */
class CursorPropertiesTest {
  private static final int KEYS = 12;

  enum Kind {
    APPEND,
    SPLIT,
    MERGE,
    ROLL,
    JOIN,
    LEAVE,
    FETCH,
    RELEASE,
    COMMIT
  }

  /** {@code pick} chooses the key, member or cursor, and {@code size} how many records. */
  record Step(Kind kind, int pick, int size) {}

  @Provide
  Arbitrary<List<Step>> histories() {
    Arbitrary<Kind> kinds =
        Arbitraries.frequencyOf(
            Tuple.of(3, Arbitraries.of(Kind.APPEND, Kind.FETCH, Kind.COMMIT)),
            Tuple.of(4, Arbitraries.of(Kind.class)));
    return Combinators.combine(
            kinds, Arbitraries.integers().between(0, 99), Arbitraries.integers().between(1, 20))
        .as(Step::new)
        .list()
        .ofMinSize(20)
        .ofMaxSize(80);
  }

  @Property(tries = 100)
  void anyCursorResumesWithExactlyTheRecordsAfterIt(@ForAll("histories") List<Step> history) {
    Replay replay = new Replay();
    history.forEach(replay::take);

    replay.assertEverySavedCursorResumesExactly();
  }

  @Property(tries = 100)
  void theCommittedCursorIsTheFurthestOfTheCommitsInWhateverOrder(
      @ForAll("histories") List<Step> history) {
    Replay replay = new Replay();
    for (Step step : history) {
      replay.take(step);
      if (step.kind() == Kind.COMMIT || step.kind() == Kind.RELEASE) {
        replay.assertCommittedCursorMatches();
      }
    }
  }

  /** A cursor, and how many of each key's records lie behind it, by the test's own count. */
  private record Saved(Cursor cursor, Map<String, Integer> behind) {}

  private static final class Holder {
    final MemberRef memberRef;
    final List<Saved> saved = new ArrayList<>();

    Holder(MemberRef memberRef) {
      this.memberRef = memberRef;
    }
  }

  /** Plays a history on a cluster, beside a model that only counts records by key. */
  private static final class Replay {
    private final SimCluster cluster = new SimCluster(9, 3, StorageSettings.DEFAULT);
    private final GroupCalls calls = cluster.client().groupCalls();
    private final Producer producer = cluster.client().producer();
    private final Map<String, Integer> appended = new TreeMap<>();
    private final Map<String, Integer> committed = new TreeMap<>();
    private final List<Holder> holders = new ArrayList<>();
    private final List<Saved> readerCursors = new ArrayList<>();

    Replay() {
      cluster.createTopic("arrivals", TopicSettings.DEFAULT.withSegments(1024, 3_600_000));
      readerCursors.add(
          new Saved(
              cluster
                  .await(
                      cluster
                          .await(cluster.client().read("arrivals", Start.EARLIEST))
                          .poll(1, Duration.ZERO))
                  .cursor(),
              Map.of()));
      join();
    }

    void take(Step step) {
      Bytes key = Bytes.utf8("k" + step.pick() % KEYS);
      Holder holder = holders.get(step.pick() % holders.size());
      switch (step.kind()) {
        case APPEND -> append(step.pick(), step.size(), "");
        case ROLL -> append(step.pick(), 1, " ".repeat(1024));
        case SPLIT -> cluster.await(cluster.admin().split("arrivals", key));
        case MERGE -> cluster.runUntil(cluster.admin().merge("arrivals", key)::isDone);
        case JOIN -> join();
        case LEAVE -> leave(holder);
        case FETCH -> {
          read(step.size());
          fetch(holder, step.size());
        }
        case RELEASE -> commit(holder, holder.saved.size() - 1, true);
        case COMMIT -> commit(holder, step.size(), false);
      }
      cluster.runFor(Duration.ofMillis(30));
    }

    /** Sent in one turn, so that each range gets one batch, and small reads stop inside it. */
    private void append(int first, int count, String padding) {
      IntStream.range(0, count)
          .mapToObj(i -> "k" + (first + i * i) % KEYS)
          .map(
              key ->
                  producer.send(
                      "arrivals", key, appended.merge(key, 1, Integer::sum) - 1 + padding))
          .toList()
          .forEach(cluster::await);
    }

    private void read(int max) {
      Saved last = readerCursors.getLast();
      try (Reader reader =
          cluster.await(cluster.client().read("arrivals", Start.from(last.cursor())))) {
        Page page = cluster.await(reader.poll(max, Duration.ZERO));
        readerCursors.add(new Saved(page.cursor(), countOn(last.behind(), page.records())));
      }
    }

    private void join() {
      holders.add(
          new Holder(
              new MemberRef(
                  new GroupName("billing"),
                  cluster
                      .await(calls.join("billing", List.of("arrivals"), Start.EARLIEST))
                      .member())));
    }

    private void leave(Holder holder) {
      cluster.await(calls.leave(holder.memberRef));
      holders.remove(holder);
      if (holders.isEmpty()) {
        join();
      }
    }

    /** Keys held since the last cursor go on from it, and all others from the committed cursor. */
    private void fetch(Holder holder, int max) {
      Assignment now = cluster.await(calls.heartbeat(holder.memberRef));
      Map<String, Integer> from = new TreeMap<>(committed);
      Cursor last = holder.saved.isEmpty() ? null : holder.saved.getLast().cursor();
      if (last != null) {
        from.keySet().removeIf(key -> speaksFor(last, now, key));
        holder
            .saved
            .getLast()
            .behind()
            .forEach(
                (key, count) ->
                    from.compute(
                        key, (unused, other) -> speaksFor(last, now, key) ? count : other));
      }
      var fetched =
          calls.fetch(
              new FetchRequest(holder.memberRef, now.token(), last, max, Duration.ZERO, false));
      cluster.runUntil(fetched::isDone);
      if (!fetched.isCompletedExceptionally()) { // A fetch may itself bring on a new generation.
        holder.saved.add(
            new Saved(fetched.join().cursor(), countOn(from, fetched.join().records())));
      }
    }

    private void commit(Holder holder, int which, boolean release) {
      Assignment now = cluster.await(calls.heartbeat(holder.memberRef));
      Saved saved = holder.saved.isEmpty() ? null : holder.saved.get(which % holder.saved.size());
      cluster.await(
          calls.commit(
              holder.memberRef, now.token(), saved == null ? null : saved.cursor(), release));
      if (saved != null) {
        saved
            .behind()
            .forEach(
                (key, count) -> {
                  if (speaksFor(saved.cursor(), now, key)) {
                    committed.merge(key, count, Math::max);
                  }
                });
      }
    }

    void assertEverySavedCursorResumesExactly() {
      readerCursors.forEach(this::assertResumesExactly);
      assertCommittedCursorMatches();
    }

    void assertCommittedCursorMatches() {
      assertResumesExactly(
          new Saved(
              cluster.await(cluster.admin().describeGroup("billing")).committed(), committed));
    }

    private void assertResumesExactly(Saved saved) {
      try (Reader reader =
          cluster.await(
              cluster.client().read("arrivals", Start.parse(saved.cursor().toString())))) {
        Page page = cluster.await(reader.poll(Integer.MAX_VALUE, Duration.ZERO));
        List<ReadRecord> rest = new ArrayList<>(page.records());
        while (!page.records().isEmpty()) {
          page = cluster.await(reader.poll(Integer.MAX_VALUE, Duration.ofMillis(20)));
          rest.addAll(page.records());
        }
        assertThat(countOn(saved.behind(), rest)).isEqualTo(appended);
      }
    }

    private static boolean speaksFor(Cursor cursor, Assignment now, String key) {
      return now.topics()
          .getFirst()
          .ownedKeys()
          .heldSince(requireNonNull(DecodedCursor.of(cursor).issuer()).generation())
          .contains(KeyRange.hash(Bytes.utf8(key)));
    }

    /** Checks that each record is the very next of its key, and gives the counts after them. */
    private static Map<String, Integer> countOn(
        Map<String, Integer> before, List<ReadRecord> records) {
      Map<String, Integer> after = new TreeMap<>(before);
      for (ReadRecord record : records) {
        int expected = after.merge(record.key().toUtf8(), 1, Integer::sum) - 1;
        assertThat(record.value().toUtf8().strip()).isEqualTo(Integer.toString(expected));
      }
      return after;
    }
  }
}
