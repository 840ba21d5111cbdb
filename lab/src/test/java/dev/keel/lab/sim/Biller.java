package dev.keel.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.group.Delivery;
import dev.keel.client.group.GroupConsumer;
import dev.keel.client.read.ReadRecord;
import dev.keel.client.read.RecordId;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.KeelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A member as Tidewater would write one: it bills records when a commit that covers them succeeds.
 * If a commit's outcome stays unknown, its records go on a list of doubts.
 */
final class Biller {
  /** What all the members of one group have billed, in the order of the commits. */
  static final class Books {
    final List<ReadRecord> billed = new ArrayList<>();
    final Set<RecordId> doubtful = new HashSet<>();
    final Set<RecordId> delivered = new HashSet<>();

    long deliveries;

    /** Checks that nothing was billed twice, and that all of {@code log} was, doubts aside. */
    void assertBalanced(List<ReadRecord> log) {
      Set<RecordId> once = new HashSet<>();
      billed.forEach(
          record -> assertThat(once.add(record.id())).as("billed once: %s", record).isTrue());
      once.addAll(doubtful);
      Set<RecordId> stored = log.stream().map(ReadRecord::id).collect(Collectors.toSet());
      assertThat(log.stream().filter(record -> !once.contains(record.id())))
          .as("never billed")
          .isEmpty();
      assertThat(delivered.stream().filter(id -> !stored.contains(id)))
          .as("delivered, then lost")
          .isEmpty();
    }

    long settled() {
      return Stream.concat(billed.stream().map(ReadRecord::id), doubtful.stream())
          .distinct()
          .count();
    }
  }

  final SimClient client;
  final GroupConsumer consumer;

  private final SimCluster cluster;
  private final Books books;
  private final Map<String, Integer> lastByKey = new HashMap<>();
  private int batch = 50;
  private Duration pause = Duration.ofMillis(20);
  private @Nullable Duration patience;
  private long billed;
  private int restarts;
  private boolean leaving;

  Biller(SimCluster cluster, String group, List<String> topics, Books books) {
    this.cluster = cluster;
    this.books = books;
    this.client = cluster.newClient();
    this.consumer =
        cluster.awaitAnswer(
            () -> client.keel().join(group, topics, Start.EARLIEST), joined -> true);
    poll();
  }

  /** From now on, handles only so many records a second. */
  void slowTo(int recordsPerSecond) {
    batch = recordsPerSecond / 10;
    pause = Duration.ofMillis(100);
  }

  /** From now on, cancels each poll that takes longer than this. */
  void cancelPollsAfter(Duration limit) {
    patience = limit;
  }

  long billed() {
    return billed;
  }

  int restarts() {
    return restarts;
  }

  Assignment assignment() {
    return cluster.awaitAnswer(consumer::assignment, Optional::isPresent).orElseThrow();
  }

  void leave() {
    leaving = true;
  }

  private void poll() {
    if (leaving) {
      consumer.close();
      return;
    }
    CompletableFuture<Delivery> polled = consumer.poll(batch, Duration.ofMillis(500));
    if (patience != null) {
      cluster
          .world()
          .after(
              patience,
              () ->
                  polled.completeExceptionally(
                      KeelException.refused(ErrorCode.UNAVAILABLE, "It took too long.")));
    }
    then(
        polled,
        (delivery, failure) -> {
          if (failure != null) {
            assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
            poll();
          } else {
            handle(requireNonNull(delivery));
          }
        });
  }

  private void handle(Delivery delivery) {
    if (delivery.restarted()) {
      restarts++;
      lastByKey.clear();
    }
    for (ReadRecord record : delivery.records()) {
      int count = Integer.parseInt(record.value().toUtf8());
      Integer before = lastByKey.put(record.topic() + "/" + record.key().toUtf8(), count);
      assertThat(before == null || before < count).as("%s follows %s", count, before).isTrue();
      books.delivered.add(record.id());
      books.deliveries++;
    }
    if (delivery.records().isEmpty()) {
      poll();
    } else {
      books.doubtful.addAll(idsOf(delivery)); // Until the answer comes: the member may die first.
      commit(delivery, false);
    }
  }

  private void commit(Delivery delivery, boolean inDoubt) {
    then(
        consumer.commit(delivery.cursor()),
        (done, failure) -> {
          boolean doubt = failure != null && (inDoubt || !failure.isRefusal());
          if (failure != null && failure.code() != ErrorCode.UNKNOWN_MEMBER) {
            commit(delivery, doubt);
            return;
          }
          if (!doubt) {
            idsOf(delivery).forEach(books.doubtful::remove);
          }
          if (failure == null) {
            books.billed.addAll(delivery.records());
            billed += delivery.records().size();
          }
          cluster.world().after(pause, this::poll);
        });
  }

  private static List<RecordId> idsOf(Delivery delivery) {
    return delivery.records().stream().map(ReadRecord::id).toList();
  }

  /** Goes on outside the future, which would swallow a failed assertion. */
  private <T> void then(
      CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Failure> next) {
    var unused =
        future.whenComplete(
            (value, thrown) ->
                cluster
                    .world()
                    .after(
                        Duration.ZERO,
                        () ->
                            next.accept(
                                value,
                                thrown == null ? null : ((KeelException) thrown).failure())));
  }
}
