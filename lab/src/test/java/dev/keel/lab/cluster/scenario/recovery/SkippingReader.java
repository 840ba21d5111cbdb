package dev.keel.lab.cluster.scenario.recovery;

import dev.keel.client.Page;
import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.KeelException;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads in the background, and skips whatever it is told of. */
final class SkippingReader {
  /** The records' values, and among them the code of each gap that it was told of. */
  final List<String> events = new ArrayList<>();

  final List<ReadRecord> records = new ArrayList<>();
  private final SimCluster cluster;
  private final Reader reader;

  SkippingReader(SimCluster cluster, String topic, Start start) {
    this.cluster = cluster;
    this.reader = cluster.await(cluster.newClient().keel().read(topic, start));
    poll();
  }

  List<String> eventsUpTo(String value) {
    cluster.runUntil(() -> events.contains(value));
    return events;
  }

  private void poll() {
    var unused =
        reader
            .poll(3, Duration.ofSeconds(1))
            .thenAccept(this::note)
            .exceptionallyCompose(failure -> skipIfAllowed(failure.getCause()))
            .whenComplete(
                (done, failure) -> cluster.world().after(Duration.ofMillis(5), this::poll));
  }

  private void note(Page page) {
    records.addAll(page.records());
    events.addAll(SimCluster.valuesOf(page.records()));
  }

  private CompletableFuture<Void> skipIfAllowed(@Nullable Throwable failure) {
    if (failure instanceof KeelException e && e.code().isSkippable()) {
      events.add(e.code().name());
      return reader.skipExpired().thenAccept(skipped -> {});
    }
    return CompletableFuture.completedFuture(null);
  }
}
