package dev.keel.lab.cluster.simulation;

import dev.keel.client.Producer;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Shows that a full cluster can be emptied. The fault phase fills one disk at a time and gives the
 * room back, so it cannot. This makes more metadata than the reserve's usual size, fills every disk
 * for good under load, restarts every broker, and demands that a deletion frees its topic's space.
 */
final class FullClusterCheck {
  private static final String BULK = "bulk";
  private static final String VALUE = "x" + Incompressible.text(999);
  static final String LOAD = "load";
  private static final int RECORDS = 100;
  private static final int RECORDS_A_BURST = 500;
  private static final int LOAD_SECONDS = 20;
  private static final int FILLS = 3;
  static final String PREFIX = "t".repeat(190);
  static final int TOPICS = 1_500;
  private static final int TOPICS_AT_ONCE = 100;
  private static final int ATTEMPTS = 10;

  private final SimCluster cluster;
  private final List<SimBroker> brokers;

  FullClusterCheck(SimCluster cluster) {
    this.cluster = cluster;
    this.brokers = cluster.brokers().stream().filter(each -> each.machine().isRunning()).toList();
  }

  void run() {
    cluster.createTopic(BULK);
    cluster.createTopic(LOAD, TopicSettings.DEFAULT.withMinRanges(16));
    for (int i = 0; i < RECORDS; i++) {
      // Equal values would shrink to a tenth in a block of the usual size.
      cluster.publish(BULK, "x" + Incompressible.text(VALUE.length() + i));
    }
    makeMetadata();
    cluster.runFor(Duration.ofSeconds(5));

    fillUnderLoad();
    brokers.forEach(broker -> broker.machine().cutPower());
    brokers.forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(10));

    long heldBytes = sortedBytes();
    delete();
    for (int second = 0; sortedBytes() >= heldBytes - (long) RECORDS * VALUE.length(); second++) {
      if (second == 60) {
        throw new AssertionError("A deletion frees nothing in a full cluster.");
      }
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  /** The neighbour comes back for whatever a broker gives up of its reserve. */
  private void fillUnderLoad() {
    try (Producer producer = cluster.client().producer()) {
      for (int second = 0; second < LOAD_SECONDS; second++) {
        for (int i = 0; i < RECORDS_A_BURST; i++) {
          var unused = producer.send(LOAD, "k" + i, VALUE);
        }
        Duration before = Duration.ofMillis(cluster.world().random().nextInt(1, 50));
        cluster.runFor(before);
        if (second >= 1 && second <= FILLS) {
          brokers.stream()
              .map(broker -> broker.machine().drive())
              .forEach(drive -> drive.limitTo(drive.usedBytes()));
        }
        cluster.runFor(Duration.ofSeconds(1).minus(before));
      }
    }
  }

  private void makeMetadata() {
    for (int first = 0; first < TOPICS; first += TOPICS_AT_ONCE) {
      IntStream.range(first, first + TOPICS_AT_ONCE)
          .mapToObj(i -> cluster.admin().createTopic(PREFIX + i, TopicSettings.DEFAULT))
          .toList()
          .forEach(cluster::await);
    }
  }

  private void delete() {
    for (int attempt = 1; ; attempt++) {
      try {
        cluster.await(cluster.admin().deleteTopic(BULK));
        return;
      } catch (KeelException e) {
        if (e.code() == ErrorCode.NO_SUCH_TOPIC && attempt > 1) {
          return;
        }
        if (attempt == ATTEMPTS) {
          throw new AssertionError("A full cluster deletes no topic: " + e.getMessage(), e);
        }
      }
    }
  }

  private long sortedBytes() {
    return brokers.stream().mapToLong(FullClusterCheck::sortedBytes).sum();
  }

  private static long sortedBytes(SimBroker broker) {
    return broker.machine().disk().list().stream()
        .filter(FileKind.SORTED::owns)
        .mapToLong(broker.machine().drive()::sizeOf)
        .sum();
  }
}
