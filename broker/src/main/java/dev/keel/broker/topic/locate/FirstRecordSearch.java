package dev.keel.broker.topic.locate;

import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.DataRequest.FindFirstRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Moves a cursor over the records of other keys, so that its lag counts from a record that it has
 * yet to read. Only a segment that it has passed unevenly needs a scan, and that mostly ends at
 * once. A long scan goes on at the next measurement.
 */
final class FirstRecordSearch {

  /** {@code complete} is false if the search stopped before it had found every first record. */
  record Found(StepFunction from, boolean complete) {
    Found plus(Found other) {
      return new Found(from.max(other.from), complete && other.complete);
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

  private static final int FIRST_SCAN_BYTES = 16 << 10;
  private static final int FURTHER_SCAN_BYTES = 256 << 10;
  private static final int FURTHER_SCANS_PER_SEARCH = 64;
  private static final int FURTHER_SCANS_IN_FLIGHT = 32;
  private static final int MAX_REMEMBERED = 1024;
  private static final int MAX_REMEMBERED_STEPS = 64;

  private final Replicas replicas;

  /** How far earlier searches got, with the least recently used first. */
  private final SequencedMap<Start, StepFunction> reached = new LinkedHashMap<>();

  private int furtherScansInFlight;

  FirstRecordSearch(Replicas replicas) {
    this.replicas = replicas;
  }

  /** {@code tail} gives the acknowledged ends of the active segments. */
  void run(Topic topic, StepFunction from, StepFunction tail, Callback<Found> done) {
    Search search = new Search(topic, tail);
    search.forEachUnevenPart(from, (location, part, found) -> search.resume(part, found), done);
  }

  private void remember(Start start, StepFunction positions) {
    if (!positions.equals(start.from())
        && start.from().size() + positions.size() <= MAX_REMEMBERED_STEPS) {
      reached.putLast(start, positions);
      if (reached.size() > MAX_REMEMBERED) {
        reached.pollFirstEntry();
      }
    }
  }

  private interface PartSearch {
    void run(SegmentLocation location, StepFunction part, Callback<Found> done);
  }

  private final class Search {
    private final Topic topic;
    private final StepFunction tail;
    private int furtherScans;

    Search(Topic topic, StepFunction tail) {
      this.topic = topic;
      this.tail = tail;
    }

    void forEachUnevenPart(StepFunction from, PartSearch search, Callback<Found> done) {
      Gather.<SegmentLocation, Found>all(
          topic.locations(from) instanceof Result.Ok<List<SegmentLocation>>(var all)
              ? all
              : List.of(),
          (location, found) -> {
            StepFunction part = location.keys().select(from).raisedTo(location.start());
            if (part.lowest() >= endOf(location)
                || part.equals(StepFunction.over(location.range(), part.lowest()))) {
              found.ok(new Found(StepFunction.NONE, true));
            } else {
              search.run(location, part, found);
            }
          },
          done.delegateFailure(
              parts -> done.ok(parts.stream().reduce(new Found(from, true), Found::plus))));
    }

    void resume(StepFunction part, Callback<Found> done) {
      Start start = new Start(topic.id(), part);
      forEachUnevenPart(
          topic.skipMissing(reached.getOrDefault(start, part)),
          (location, rest, found) -> scan(location, rest, FIRST_SCAN_BYTES, found, () -> {}),
          done.delegateFailure(
              found -> {
                remember(start, found.from());
                done.ok(found);
              }));
    }

    private void scanFurther(SegmentLocation location, StepFunction part, Callback<Found> done) {
      if (++furtherScans > FURTHER_SCANS_PER_SEARCH
          || furtherScansInFlight >= FURTHER_SCANS_IN_FLIGHT) {
        done.ok(new Found(part, false));
      } else {
        furtherScansInFlight++;
        scan(location, part, FURTHER_SCAN_BYTES, done, () -> furtherScansInFlight--);
      }
    }

    private void scan(
        SegmentLocation location,
        StepFunction part,
        int bytes,
        Callback<Found> done,
        Runnable answered) {
      replicas.ask(
          topic,
          location,
          new FindFirstRecord(location.segment(), part, endOf(location), bytes),
          result -> {
            answered.run();
            if (!(result instanceof Result.Ok<FindFirstRecord.Found>(var first))) {
              done.ok(new Found(part, false));
            } else if (first.isRecord()) {
              done.ok(new Found(part.raisedTo(first.position()), true));
            } else {
              forEachUnevenPart(
                  topic.skipMissing(part.raisedTo(first.position())), this::scanFurther, done);
            }
          });
    }

    private long endOf(SegmentLocation location) {
      return location.isActive() ? tail.at(location.range().from()) : location.end();
    }
  }
}
