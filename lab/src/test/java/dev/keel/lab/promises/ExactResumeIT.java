package dev.keel.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.history.HardCase;
import dev.keel.lab.history.Verdict;
import dev.keel.lab.process.DevCluster;
import dev.keel.lab.recording.Place;
import dev.keel.protocol.topic.TopicSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cursor saved just before a split or a merge resumes with exactly the records after it. */
class ExactResumeIT {
  private static final String TOPIC = "berths";
  private static final List<Integer> BROKERS = List.of(0, 1, 2);
  private static final int RESHAPES = 200;

  @Test
  void atOnceAndMuchLaterAndAfterARestartOfEverything() {
    try (DevCluster cluster = DevCluster.start();
        Workload load = new Workload(cluster.servers())) {
      load.createTopic(TOPIC, TopicSettings.DEFAULT);
      load.startFeeds(600);
      load.startGroup("billing", 2, 1);

      List<Place> saved = new ArrayList<>();
      try (Reading tail = load.read(TOPIC, Place.EARLIEST)) {
        while (saved.size() < RESHAPES) {
          Place cursor = saveAndReshape(load, tail, saved.size());
          saved.add(cursor);
          load.read(TOPIC, cursor, Reading::untilEachKey);
        }
      }
      long reshaped = load.now();
      load.read(TOPIC, Place.LATEST, reading -> reading.past(reshaped));
      Await.each(saved, cursor -> load.read(TOPIC, cursor, reading -> reading.past(reshaped)));

      Await.each(BROKERS, cluster::kill);
      Await.each(BROKERS, cluster::restart);
      load.awaitProgress();
      long healed = load.heal();
      Await.each(saved, cursor -> load.read(TOPIC, cursor, reading -> reading.toEnd(healed)));

      Verdict verdict = load.audit(healed).check();
      System.out.println("Reached " + verdict.reached());
      assertThat(verdict.violations()).isEmpty();
      assertThat(verdict.reached()).containsEntry(HardCase.RESUME_ACROSS_RESHAPE, 3L * RESHAPES);
    }
  }

  /** Half of the cursors are at the tail, and half a record or two into what has come since. */
  private static Place saveAndReshape(Workload load, Reading tail, int number) {
    Deadline deadline = Deadline.after(Await.LIMIT);
    while (!deadline.hasPassed()) {
      Place cursor = tail.poll(number % 4 < 2 ? 1 + number % 4 : 10_000).place();
      if (load.reshape(TOPIC)) {
        return cursor;
      }
    }
    throw new AssertionError("No split or merge succeeds.");
  }
}
