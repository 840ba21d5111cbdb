package dev.keel.lab.cluster.chaos;

import dev.keel.client.Page;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.History;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.TopicKey;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.cluster.traffic.TrafficMix;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The records that earlier rounds of a chaos run left in the cluster. It must read the same after
 * every later round's faults and repairs. The first round is kept to the end, and the others until
 * two more have passed.
 */
final class EarlierRounds {
  private static final int ROUNDS_KEPT = 3;
  private static final Duration WAIT = Duration.ofMillis(200);

  /**
   * One round's records.
   *
   * @param undecided those of unknown outcome that nobody has seen. The network may yet deliver
   *     one, and it must then come after all that was seen, once, and stay.
   */
  private record KeptRound(TrafficMix mix, List<AppRecord> events, Set<AppRecord> undecided) {}

  private final InternalClient client;
  private final ClusterWaiter waiter;
  private final List<KeptRound> keptRounds = new ArrayList<>();

  EarlierRounds(InternalClient client, ClusterWaiter waiter) {
    this.client = client;
    this.waiter = waiter;
  }

  void add(TrafficMix mix, History history) {
    List<AppRecord> audited =
        history
            .all(Operation.Audit.class)
            .flatMap(audit -> audit.events().stream())
            .collect(Collectors.toCollection(ArrayList::new));
    Set<AppRecord> undecided =
        history
            .all(Operation.Produce.class)
            .filter(produce -> !produce.call().isOk() && !produce.call().isRefused())
            .map(Operation.Produce::event)
            .collect(Collectors.toCollection(HashSet::new));
    audited.forEach(undecided::remove);
    keptRounds.add(new KeptRound(mix, audited, undecided));
    if (keptRounds.size() > ROUNDS_KEPT) {
      TrafficMix gone = keptRounds.remove(1).mix();
      gone.groups()
          .forEach(
              group ->
                  waiter.answer("a group was deleted", client.clusterAdmin().deleteGroup(group)));
      Stream.concat(gone.topics().keySet().stream(), Stream.of(gone.recreatedTopic()))
          .forEach(
              topic ->
                  waiter.answer("a topic was deleted", client.clusterAdmin().deleteTopic(topic)));
    }
  }

  /** Reads it all again, and says how many records that was. */
  long verify() {
    long records = 0;
    for (KeptRound keptRound : keptRounds) {
      for (String topic : keptRound.mix().topics().keySet()) {
        records += verify(topic, keptRound);
      }
    }
    return records;
  }

  private int verify(String topic, KeptRound keptRound) {
    List<AppRecord> audited =
        keptRound.events().stream().filter(event -> event.key().topic().equals(topic)).toList();
    HistoryRecorder namer = new HistoryRecorder(System::nanoTime);
    List<AppRecord> found = new ArrayList<>();
    try (Reader reader = waiter.answer(topic + " was opened", client.read(topic, Start.EARLIEST))) {
      waiter.until(
          "the %d records of %s were read again".formatted(audited.size(), topic),
          () -> {
            Page page = waiter.answer(topic + " was read", reader.poll(Integer.MAX_VALUE, WAIT));
            found.addAll(namer.eventsOf(page.records()));
            return page.records().isEmpty() && found.size() >= audited.size();
          });
    }
    keptRound.events().addAll(latecomers(topic, audited, found, keptRound.undecided()));
    return found.size();
  }

  /**
   * Compares two readings of a topic, and gives the undecided records that the second has gained.
   */
  static List<AppRecord> latecomers(
      String topic, List<AppRecord> audited, List<AppRecord> found, Set<AppRecord> undecided) {
    List<AppRecord> late = found.stream().filter(undecided::contains).distinct().toList();
    if (!byKey(found).equals(byKey(Stream.concat(audited.stream(), late.stream()).toList()))) {
      throw new RoundFailure(topic + " no longer holds what its audit found.");
    }
    late.forEach(undecided::remove);
    return late;
  }

  private static Map<TopicKey, List<AppRecord>> byKey(List<AppRecord> events) {
    return events.stream().collect(Collectors.groupingBy(AppRecord::key));
  }
}
