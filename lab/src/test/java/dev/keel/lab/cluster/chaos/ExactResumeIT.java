package dev.keel.lab.cluster.chaos;

import static dev.keel.lab.cluster.chaos.RecordedLoad.TOPIC;
import static dev.keel.lab.cluster.chaos.RecordedLoad.ok;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.CoverageCase;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.Verdict;
import dev.keel.lab.checker.recording.RecordedReader;
import dev.keel.lab.checker.recording.RecordedStart;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicDescription;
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

  private final RandomChoices random = new RandomChoices(new SplittableRandom(1));

  @Test
  void atOnceAndMuchLaterAndAfterARestartOfEverything() {
    try (RecordedLoad play = new RecordedLoad(TopicSettings.DEFAULT)) {
      play.startThreeMembers();

      List<RecordedStart> saved = new ArrayList<>();
      try (RecordedReader tail = play.read(RecordedStart.EARLIEST, List.of())) {
        while (saved.size() < RESHAPES) {
          // Half of the cursors are at the tail, and half a record or two into what has come since.
          int max = saved.size() % 4 < 2 ? 1 + saved.size() % 4 : 10_000;
          RecordedStart cursor = ok(() -> tail.poll(max, Duration.ofSeconds(1))).recordedStart();
          ok(() -> reshape(play));
          saved.add(cursor);
          play.read(cursor, play.clients.writeEachKey()).close();
        }
      }
      RecordedReader latest = play.read(RecordedStart.LATEST, List.of());
      List<AppRecord> reshaped = play.clients.writeEachKey();
      play.readOn(latest, reshaped).close();
      saved.parallelStream().forEach(cursor -> play.read(cursor, reshaped).close());

      BROKERS.forEach(play.cluster::kill);
      BROKERS.parallelStream().forEach(play.cluster::restart);
      play.clients.awaitProgress();
      List<AppRecord> last = play.finish();
      saved.parallelStream().forEach(cursor -> readToEnd(play, cursor, last));

      Verdict verdict = play.check();
      assertThat(verdict.violations()).isEmpty();
      assertThat(verdict.reached())
          .containsEntry(CoverageCase.RESUME_ACROSS_RESHAPE, 3L * RESHAPES)
          .containsKey(CoverageCase.COMMITTED_CURSOR_SEEN);
    }
  }

  private CompletableFuture<Result<TopicDescription>> reshape(RecordedLoad play) {
    ClusterAdmin admin = play.keel.clusterAdmin();
    Bytes key = Bytes.utf8("ship-" + random.from(1, RecordedLoad.CONTENTS.keys()));
    boolean grow = admin.describeTopic(TOPIC).join().ranges().size() < random.from(2, MOST_RANGES);
    return play.recorder.record(
        "operator",
        () -> grow ? admin.split(TOPIC, key) : admin.merge(TOPIC, key),
        (call, after) -> new Operation.Reshape(call, TOPIC));
  }

  private static void readToEnd(RecordedLoad play, RecordedStart cursor, List<AppRecord> last) {
    try (RecordedReader reader = play.read(cursor, last)) {
      reader.finish();
    }
  }
}
