package dev.keel.lab.promises;

import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** What the members of one group have in common. */
final class Team {
  static final Duration POLL_WAIT = Duration.ofMillis(200);
  private static final int MEAN_POLLS_IN_A_STAY = 150;

  final Recorder recorder;
  final String group;
  final List<String> topics;
  final Frontier billed = new Frontier();
  final Random random;

  /** The last thing that any member received. */
  volatile @Nullable Received latest;

  volatile boolean churning;

  Team(Recorder recorder, String group, List<String> topics, Random random) {
    this.recorder = recorder;
    this.group = group;
    this.topics = topics;
    this.random = random;
  }

  /** Often small, so that cursors fall inside batches. */
  int pollSize() {
    return 1 + random.nextInt(random.nextBoolean() ? 5 : 1000);
  }

  /** Members commit when asked or idle, and otherwise only sometimes. */
  boolean commitsAfter(Received received) {
    return received.revoking() || received.events().isEmpty() || random.nextInt(3) == 0;
  }

  boolean quits() {
    return churning && random.nextInt(MEAN_POLLS_IN_A_STAY) == 0;
  }
}
