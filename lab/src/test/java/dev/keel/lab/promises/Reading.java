package dev.keel.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.KeelClient;
import dev.keel.lab.history.Event;
import dev.keel.lab.history.Key;
import dev.keel.lab.recording.Place;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedReader;
import dev.keel.lab.recording.Recorder;
import java.util.ArrayList;
import java.util.List;

/** A reader of one topic, and how far it has come. */
final class Reading implements AutoCloseable {
  private final RecordedReader reader;
  private final List<Key> keys;
  private final Frontier frontier = new Frontier();

  Reading(Recorder recorder, KeelClient client, List<Key> keys, Place place) {
    this.reader =
        Await.ok(() -> RecordedReader.open(recorder, client, keys.getFirst().topic(), place));
    this.keys = keys;
  }

  Received poll(int max) {
    Received received = Await.ok(() -> reader.poll(max, Team.POLL_WAIT));
    frontier.advance(received.events());
    return received;
  }

  /** Reads until every key has given a record, which shows where the reading began. */
  void untilEachKey() {
    past(Long.MIN_VALUE);
  }

  /** Reads until every key has given a record that was sent after a time. */
  List<Event> past(long time) {
    List<Event> events = new ArrayList<>();
    Deadline deadline = Deadline.after(Await.LIMIT);
    while (!frontier.behind(time, keys).isEmpty() && !deadline.hasPassed()) {
      events.addAll(poll(1000).events());
    }
    assertThat(frontier.behind(time, keys)).as("keys that a reader is stuck in").isEmpty();
    return events;
  }

  /** Reads to the end, given that each key has exactly one record from after the healing. */
  List<Event> toEnd(long healed) {
    List<Event> events = past(healed);
    reader.finish();
    return events;
  }

  @Override
  public void close() {
    reader.close();
  }
}
