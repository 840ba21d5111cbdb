package dev.keel.broker.topic.locate;

import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.DataRequest.FindFirstRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Moves a cursor over the records of other keys, so that its lag counts from a record that it has
 * yet to read. Only a segment that it has passed unevenly needs a scan, and that mostly ends at
 * once. A long scan goes on at the next measurement. The scans run in rounds, so that the topic's
 * history is searched once for all of them.
 */
final class FirstRecordSearch {

  /**
   * Where a search has ended.
   *
   * @param beforeGaps the positions from which it jumped over missing records, where a reader stops
   * @param complete false if it stopped before it had found every first record
   */
  record Found(StepFunction from, StepFunction beforeGaps, boolean complete) {
    Found within(KeySet keys) {
      return new Found(keys.select(from), keys.select(beforeGaps), complete);
    }
  }

  interface Replicas {
    void ask(
        Topic topic,
        SegmentLocation location,
        FindFirstRecord request,
        Callback<FindFirstRecord.Found> done);
  }

  private record Start(TopicId topic, StepFunction from) {}

  /** The steps of a cursor that lie in one segment, which has records up to {@code end}. */
  private record Part(SegmentLocation location, StepFunction from, long end) {
    boolean needsScan() {
      return from.lowest() < end
          && !from.equals(StepFunction.over(location.range(), from.lowest()));
    }
  }

  private static final int FIRST_SCAN_BYTES = 16 << 10;
  private static final int FURTHER_SCAN_BYTES = 256 << 10;
  private static final int FURTHER_SCANS_PER_SEARCH = 64;
  private static final int FURTHER_SCANS_IN_FLIGHT = 32;
  private static final int MAX_REMEMBERED = 1024;
  private static final int MAX_REMEMBERED_STEPS = 64;

  private final Replicas replicas;

  /** How far earlier searches got, with the least recently used first. */
  private final SequencedMap<Start, Found> reached = new LinkedHashMap<>();

  private int furtherScansInFlight;

  FirstRecordSearch(Replicas replicas) {
    this.replicas = replicas;
  }

  /** {@code tail} gives the acknowledged ends of the active segments. */
  void run(Topic topic, StepFunction from, StepFunction tail, Callback<Found> done) {
    Search search = new Search(topic, tail, from);
    List<Start> starts =
        search.unevenParts(from).stream().map(part -> new Start(topic.id(), part.from())).toList();
    List<Found> earlier =
        starts.stream()
            .map(
                start ->
                    reached.getOrDefault(start, new Found(start.from(), StepFunction.NONE, false)))
            .toList();
    earlier.forEach(found -> search.beforeGaps.add(found.beforeGaps()));
    search.scanAll(
        earlier.stream().map(Found::from).toList(),
        true,
        done.delegateFailure(
            found -> {
              starts.forEach(start -> remember(start, found.within(new KeySet(start.from()))));
              done.ok(found);
            }));
  }

  private void remember(Start start, Found found) {
    if (!found.from().equals(start.from())
        && start.from().size() + found.from().size() + found.beforeGaps().size()
            <= MAX_REMEMBERED_STEPS) {
      reached.putLast(start, found);
      if (reached.size() > MAX_REMEMBERED) {
        reached.pollFirstEntry();
      }
    }
  }

  private final class Search {
    private final Topic topic;
    private final StepFunction tail;
    private final List<StepFunction> passed = new ArrayList<>();
    private final List<StepFunction> beforeGaps = new ArrayList<>();
    private boolean complete = true;
    private int furtherScans;

    Search(Topic topic, StepFunction tail, StepFunction from) {
      this.topic = topic;
      this.tail = tail;
      passed.add(from);
    }

    List<Part> unevenParts(StepFunction from) {
      return topic.locations(from) instanceof Result.Ok<List<SegmentLocation>>(var all)
          ? all.stream().map(location -> partIn(location, from)).filter(Part::needsScan).toList()
          : List.of();
    }

    void scanAll(List<StepFunction> unfinished, boolean first, Callback<Found> done) {
      StepFunction joined = StepFunction.maxOf(unfinished);
      if (joined.isEmpty()) {
        done.ok(new Found(StepFunction.maxOf(passed), StepFunction.maxOf(beforeGaps), complete));
        return;
      }
      StepFunction from = topic.skipMissing(joined);
      beforeGaps.add(new KeySet(from.above(joined)).select(joined));
      passed.add(from);
      Gather.<Part, StepFunction>all(
          unevenParts(from),
          first ? (part, rest) -> scan(part, FIRST_SCAN_BYTES, rest) : this::scanFurther,
          done.delegateFailure(rest -> scanAll(rest, false, done)));
    }

    private void scanFurther(Part part, Callback<StepFunction> rest) {
      if (++furtherScans > FURTHER_SCANS_PER_SEARCH
          || furtherScansInFlight >= FURTHER_SCANS_IN_FLIGHT) {
        stopAt(part.from(), false, rest);
      } else {
        furtherScansInFlight++;
        scan(
            part,
            FURTHER_SCAN_BYTES,
            result -> {
              furtherScansInFlight--;
              rest.complete(result);
            });
      }
    }

    /** {@code rest} gets the positions from which the next round goes on, if there are any. */
    private void scan(Part part, int bytes, Callback<StepFunction> rest) {
      replicas.ask(
          topic,
          part.location(),
          new FindFirstRecord(part.location().segment(), part.from(), part.end(), bytes),
          result -> {
            if (!(result instanceof Result.Ok<FindFirstRecord.Found>(var first))) {
              stopAt(part.from(), false, rest);
            } else if (first.isRecord()) {
              stopAt(part.from().raisedTo(first.position()), true, rest);
            } else {
              rest.ok(part.from().raisedTo(first.position()));
            }
          });
    }

    private void stopAt(StepFunction positions, boolean isRecord, Callback<StepFunction> rest) {
      passed.add(positions);
      complete &= isRecord;
      rest.ok(StepFunction.NONE);
    }

    private Part partIn(SegmentLocation location, StepFunction from) {
      return new Part(
          location,
          location.keys().select(from).raisedTo(location.start()),
          location.isActive() ? tail.at(location.range().from()) : location.end());
    }
  }
}
