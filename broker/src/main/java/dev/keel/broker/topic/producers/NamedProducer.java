package dev.keel.broker.topic.producers;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.ProducerHistory;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.RecentBatches;
import dev.keel.protocol.wire.TopicRequest.ClaimName;
import org.jspecify.annotations.Nullable;

/**
 * What a topic knows of one name. Every record from {@code floor} up to {@code next} is stored.
 *
 * @param ahead for each key, the last number in a sealed segment, where that is {@code next} or
 *     more
 * @param usedByMillis a time by which the name had last been used, or {@link ProducerTable#UNDATED}
 * @param recent only Kafka's producers have any
 * @param owner a hash of the owner whose share it takes, or 0
 */
public record NamedProducer(
    ProducerId name,
    long incarnation,
    long floor,
    int losses,
    long next,
    StepFunction ahead,
    long usedByMillis,
    boolean outlivesTopic,
    @Nullable RecentBatches recent,
    long owner) {
  private static final long UNCLAIMED = 0;

  /** A name that was found in batches, which do not say on what terms it had been claimed. */
  static NamedProducer unclaimed(ProducerId name, long floor) {
    return new NamedProducer(
        name, UNCLAIMED, floor, 0, floor, StepFunction.NONE, ProducerTable.UNDATED, false, null, 0);
  }

  static NamedProducer of(ClaimName claim, long incarnation) {
    return new NamedProducer(
        claim.name(),
        incarnation,
        claim.first(),
        0,
        claim.first(),
        StepFunction.NONE,
        ProducerTable.UNDATED,
        claim.rules().outlivesTopic(),
        null,
        ownerOf(claim));
  }

  static long ownerOf(ClaimName claim) {
    return claim.owner() == null ? 0 : ProducerId.named(claim.owner()).value();
  }

  public boolean isClaimed() {
    return incarnation != UNCLAIMED;
  }

  /** The identity that its batches bear. */
  ProducerId id() {
    return name.in(incarnation);
  }

  public NameClaim claim() {
    return new NameClaim(incarnation, floor, losses);
  }

  ProducerHistory history() {
    return new ProducerHistory(ahead.max(StepFunction.flat(next - 1)), StepFunction.NONE, claim());
  }

  /** What {@link #ahead} costs, in steps. The arrays' headers take as much as four. */
  int weight() {
    return ahead.isEmpty() ? 0 : ahead.size() + 4;
  }

  NamedProducer storedBelow(long sequence) {
    long raised = Math.max(next, sequence);
    StepFunction left = ahead.map(last -> last < raised ? StepFunction.ABSENT : last);
    return new NamedProducer(
        name, incarnation, floor, losses, raised, left, usedByMillis, outlivesTopic, recent, owner);
  }

  /**
   * Nothing says whether the numbers that are skipped were stored, so the floor rises over them.
   */
  NamedProducer skippedTo(long sequence) {
    NamedProducer raised = storedBelow(sequence);
    return new NamedProducer(
        name,
        incarnation,
        raised.next,
        losses,
        raised.next,
        raised.ahead,
        usedByMillis,
        outlivesTopic,
        recent,
        owner);
  }

  /**
   * The lost numbers may lie beyond {@link #next}. Kafka's producers, whose names outlive the
   * topic, report before they acknowledge and never go back, so they are not disturbed.
   */
  NamedProducer afterLoss() {
    int counted = outlivesTopic ? losses : losses + 1;
    return new NamedProducer(
        name, incarnation, next, counted, next, ahead, usedByMillis, outlivesTopic, recent, owner);
  }

  NamedProducer sealed(KeyRange keys, long last) {
    StepFunction raised = last < next ? ahead : ahead.max(StepFunction.over(keys, last));
    return new NamedProducer(
        name, incarnation, floor, losses, next, raised, usedByMillis, outlivesTopic, recent, owner);
  }

  public RecentBatches recentBatches() {
    return recent == null ? RecentBatches.NONE : recent;
  }

  NamedProducer noting(RecentBatches.Noted batch) {
    return with(recentBatches().with(batch));
  }

  NamedProducer withIncompleteNotes() {
    return outlivesTopic ? with(recentBatches().asIncomplete()) : this;
  }

  /** No writer has seen the numbers of the new incarnation, which begin at {@code first}. */
  NamedProducer restarted(long successor, long first) {
    return new NamedProducer(
        name,
        successor,
        first,
        losses,
        first,
        StepFunction.NONE,
        ProducerTable.UNDATED,
        outlivesTopic,
        recentBatches().allAbandoned(ProducerTable.UNDATED),
        owner);
  }

  NamedProducer with(RecentBatches notes) {
    return new NamedProducer(
        name, incarnation, floor, losses, next, ahead, usedByMillis, outlivesTopic, notes, owner);
  }

  NamedProducer dated(long millis) {
    return new NamedProducer(
        name, incarnation, floor, losses, next, ahead, millis, outlivesTopic, recent, owner);
  }
}
