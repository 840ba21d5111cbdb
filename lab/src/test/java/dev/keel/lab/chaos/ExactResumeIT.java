package dev.keel.lab.chaos;

import static dev.keel.lab.chaos.Rehearsal.TOPIC;
import static dev.keel.lab.chaos.Rehearsal.ok;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.admin.Admin;
import dev.keel.lab.history.Event;
import dev.keel.lab.history.HardCase;
import dev.keel.lab.history.Operation;
import dev.keel.lab.history.Verdict;
import dev.keel.lab.recording.Place;
import dev.keel.lab.recording.RecordedReader;
import dev.keel.lab.traffic.Dice;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A cursor saved just before a split or a merge resumes with exactly the records after it. */
class ExactResumeIT {
  private static final List<Integer> BROKERS = List.of(0, 1, 2);
  private static final int RESHAPES = 200;
  private static final int MOST_RANGES = 12;

  private final Dice dice = new Dice(new SplittableRandom(1));

  @Test
  void atOnceAndMuchLaterAndAfterARestartOfEverything() {
    try (Rehearsal play = new Rehearsal(TopicSettings.DEFAULT)) {
      play.startThreeMembers();

      List<Place> saved = new ArrayList<>();
      try (RecordedReader tail = play.read(Place.EARLIEST, List.of())) {
        while (saved.size() < RESHAPES) {
          // Half of the cursors are at the tail, and half a record or two into what has come since.
          int max = saved.size() % 4 < 2 ? 1 + saved.size() % 4 : 10_000;
          Place cursor = ok(() -> tail.poll(max, Duration.ofSeconds(1))).place();
          ok(() -> reshape(play));
          saved.add(cursor);
          play.read(cursor, play.clients.writeEachKey()).close();
        }
      }
      RecordedReader latest = play.read(Place.LATEST, List.of());
      List<Event> reshaped = play.clients.writeEachKey();
      play.readOn(latest, reshaped).close();
      saved.parallelStream().forEach(cursor -> play.read(cursor, reshaped).close());

      BROKERS.forEach(play.cluster::kill);
      BROKERS.parallelStream().forEach(play.cluster::restart);
      play.clients.awaitProgress();
      List<Event> last = play.finish();
      saved.parallelStream().forEach(cursor -> readToEnd(play, cursor, last));

      Verdict verdict = play.check();
      assertThat(verdict.violations()).isEmpty();
      assertThat(verdict.reached())
          .containsEntry(HardCase.RESUME_ACROSS_RESHAPE, 3L * RESHAPES)
          .containsKey(HardCase.COMMITTED_CURSOR_SEEN);
    }
  }

  private CompletableFuture<Result<TopicDescription>> reshape(Rehearsal play) {
    Admin admin = play.keel.admin();
    Bytes key = Bytes.utf8("ship-" + dice.from(1, Rehearsal.CARGO.keys()));
    boolean grow = admin.describeTopic(TOPIC).join().ranges().size() < dice.from(2, MOST_RANGES);
    return play.recorder.record(
        "operator",
        () -> grow ? admin.split(TOPIC, key) : admin.merge(TOPIC, key),
        (call, after) -> new Operation.Reshape(call, TOPIC));
  }

  private static void readToEnd(Rehearsal play, Place cursor, List<Event> last) {
    try (RecordedReader reader = play.read(cursor, last)) {
      reader.finish();
    }
  }
}
