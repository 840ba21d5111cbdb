package dev.keel.cli.records;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.keel.client.ProducerOptions;
import dev.keel.client.Receipt;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.TracedRecord;
import dev.keel.client.internal.produce.KeelProducer;
import dev.keel.client.internal.produce.NameTerms;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.OrphanedTail;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Publishes the records of orphaned tails again, but for those that their topics already have. */
public final class Republisher {
  private final InternalClient client;
  private final Consumer<CompletableFuture<?>> waiter;
  private long stored;
  private long damaged;

  /** {@code waiter} returns once a future is complete. */
  public Republisher(InternalClient client, Consumer<CompletableFuture<?>> waiter) {
    this.client = client;
    this.waiter = waiter;
  }

  /** Stores nothing unless the search for resends succeeds in every topic. */
  public void republish(List<OrphanedTail> tails, boolean acceptDuplicates) {
    Collection<List<OrphanedTail>> alike =
        tails.stream()
            .collect(groupingBy(OrphanedTail::beginning, LinkedHashMap::new, toList()))
            .values();
    Map<OrphanedTail, Set<Long>> resent = new HashMap<>();
    alike.stream()
        .map(Republisher::longest)
        .collect(groupingBy(OrphanedTail::topic, LinkedHashMap::new, toList()))
        .values()
        .forEach(
            ofTopic ->
                resent.putAll(await(client.clusterAdmin().findResent(ofTopic, acceptDuplicates))));
    alike.forEach(each -> republishAlike(each, requireNonNull(resent.get(longest(each)))));
  }

  public long stored() {
    return stored;
  }

  /** How many records no tail could give. */
  public long damaged() {
    return damaged;
  }

  /** A record always gets the same producer and number, whoever sends it, so it is stored once. */
  private void republishAlike(List<OrphanedTail> tails, Set<Long> resent) {
    SegmentId segment = tails.getFirst().segment();
    var orphans =
        new OrphanedRecords<TracedRecord>(
            tails, (tail, from) -> await(client.clusterAdmin().traceOrphans(tail, from)));
    orphans.leaveOut(resent);
    while (orphans.findIntact()) {
      long from = orphans.position();
      long beginning = orphans.afterLastLeftOut();
      String name =
          ProducerId.REPUBLISHER + segment.topic() + "-" + segment.number() + "-" + beginning;
      try (KeelProducer producer =
          client.producer(
              ProducerOptions.DEFAULT.named(name, from - beginning), NameTerms.DEFAULT)) {
        orphans.readIntact(records -> publish(producer, records));
      }
      stored += orphans.position() - from;
    }
    damaged += orphans.damaged();
  }

  private void publish(KeelProducer producer, List<TracedRecord> records) {
    List<CompletableFuture<Receipt>> sent = new ArrayList<>();
    for (TracedRecord traced : records) {
      if (!producer.hasRoom()) {
        await(producer.room());
      }
      sent.add(
          producer.send(traced.record().topic(), traced.record().toNewRecord(), traced.origin()));
    }
    sent.forEach(this::await);
  }

  private <T> T await(CompletableFuture<T> future) {
    waiter.accept(future);
    return future.join();
  }

  private static OrphanedTail longest(List<OrphanedTail> tails) {
    return Collections.max(tails, Comparator.comparingLong(OrphanedTail::to));
  }
}
