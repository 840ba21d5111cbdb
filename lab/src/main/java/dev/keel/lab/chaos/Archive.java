package dev.keel.lab.chaos;

import dev.keel.client.KeelClient;
import dev.keel.client.read.Page;
import dev.keel.client.read.Reader;
import dev.keel.lab.history.Event;
import dev.keel.lab.history.History;
import dev.keel.lab.history.Key;
import dev.keel.lab.history.Operation;
import dev.keel.lab.recording.Recorder;
import dev.keel.lab.traffic.Mix;
import dev.keel.protocol.cursor.Start;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What earlier rounds left in the cluster. It must read the same after every later round's faults
 * and repairs. The first round is kept to the end, and the others until two more have passed.
 */
final class Archive {
  private static final int ROUNDS_KEPT = 3;
  private static final Duration WAIT = Duration.ofMillis(200);

  /**
   * One round's records.
   *
   * @param undecided those of unknown outcome that nobody has seen. The network may yet deliver
   *     one, and it must then come after all that was seen, once, and stay.
   */
  private record Shelf(Mix mix, List<Event> events, Set<Event> undecided) {}

  private final KeelClient client;
  private final Patience patience;
  private final List<Shelf> shelves = new ArrayList<>();

  Archive(KeelClient client, Patience patience) {
    this.client = client;
    this.patience = patience;
  }

  void add(Mix mix, History history) {
    List<Event> audited =
        history
            .all(Operation.Audit.class)
            .flatMap(audit -> audit.events().stream())
            .collect(Collectors.toCollection(ArrayList::new));
    Set<Event> undecided =
        history
            .all(Operation.Produce.class)
            .filter(produce -> !produce.call().isOk() && !produce.call().isRefused())
            .map(Operation.Produce::event)
            .collect(Collectors.toCollection(HashSet::new));
    audited.forEach(undecided::remove);
    shelves.add(new Shelf(mix, audited, undecided));
    if (shelves.size() > ROUNDS_KEPT) {
      Mix gone = shelves.remove(1).mix();
      gone.groups()
          .forEach(
              group -> patience.answer("a group was deleted", client.admin().deleteGroup(group)));
      Stream.concat(gone.topics().keySet().stream(), Stream.of(gone.recreatedTopic()))
          .forEach(
              topic -> patience.answer("a topic was deleted", client.admin().deleteTopic(topic)));
    }
  }

  /** Reads it all again, and says how many records that was. */
  long verify() {
    long records = 0;
    for (Shelf shelf : shelves) {
      for (String topic : shelf.mix().topics().keySet()) {
        records += verify(topic, shelf);
      }
    }
    return records;
  }

  private int verify(String topic, Shelf shelf) {
    List<Event> audited =
        shelf.events().stream().filter(event -> event.key().topic().equals(topic)).toList();
    Recorder namer = new Recorder(System::nanoTime);
    List<Event> found = new ArrayList<>();
    try (Reader reader =
        patience.answer(topic + " was opened", client.read(topic, Start.EARLIEST))) {
      patience.until(
          "the %d records of %s were read again".formatted(audited.size(), topic),
          () -> {
            Page page = patience.answer(topic + " was read", reader.poll(Integer.MAX_VALUE, WAIT));
            found.addAll(namer.eventsOf(page.records()));
            return page.records().isEmpty() && found.size() >= audited.size();
          });
    }
    shelf.events().addAll(latecomers(topic, audited, found, shelf.undecided()));
    return found.size();
  }

  /**
   * Compares two readings of a topic, and gives the undecided records that the second has gained.
   */
  static List<Event> latecomers(
      String topic, List<Event> audited, List<Event> found, Set<Event> undecided) {
    List<Event> late = found.stream().filter(undecided::contains).distinct().toList();
    if (!byKey(found).equals(byKey(Stream.concat(audited.stream(), late.stream()).toList()))) {
      throw new Breach(topic + " no longer holds what its audit found.");
    }
    late.forEach(undecided::remove);
    return late;
  }

  private static Map<Key, List<Event>> byKey(List<Event> events) {
    return events.stream().collect(Collectors.groupingBy(Event::key));
  }
}
