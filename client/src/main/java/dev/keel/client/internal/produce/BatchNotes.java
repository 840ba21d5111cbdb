package dev.keel.client.internal.produce;

import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.NullMarks;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.RecentBatches;
import dev.keel.protocol.segment.RecordHashes;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.TopicRequest.ClaimName;
import dev.keel.protocol.wire.TopicRequest.NoteBatch;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a named producer's {@link RecentBatches} in its topic's vnode. It takes numbers as {@link
 * ProducerOptions} does, from 0.
 */
public final class BatchNotes {
  private final ClientSession session;
  private final TopicName topic;
  private final ProducerOptions options;
  private final NameTerms terms;
  private final ProducerId name;
  private volatile long incarnation;

  public BatchNotes(ClientSession session, String topic, ProducerOptions options, NameTerms terms) {
    this.session = session;
    this.topic = new TopicName(topic);
    this.options = options;
    this.terms = terms;
    this.name = terms.idOf(Objects.requireNonNull(options.name()));
  }

  /** It comes first. If it skips numbers, no batch that ends among those can be noted any more. */
  public CompletableFuture<NameClaim> claim() {
    return call(new ClaimName(
            topic, name, onWire(options.firstSequence()), terms.rules(), terms.owner()))
        .thenApply(
            granted -> {
              incarnation = granted.incarnation();
              return granted;
            });
  }

  /** For the producer that sends the noted batches: in another incarnation they have no notes. */
  public NameTerms producerTerms() {
    return new NameTerms(
        terms.owner(), terms.rules(), claim -> claim.incarnation() == incarnation, null);
  }

  /** Whether one of these records ended a batch before the producer's first number. */
  public CompletableFuture<Boolean> hasNotedAnyOf(List<Long> fingerprints) {
    return call(new NoteBatch(topic, name, null, incarnation))
        .thenApply(recent -> recent.endsWithAnyOf(fingerprints, onWire(options.firstSequence())));
  }

  /** Whether another batch has these numbers, or this one has been taken for given up. */
  public CompletableFuture<Boolean> isContested(RecentBatches.Noted batch) {
    return call(new NoteBatch(topic, name, null, incarnation))
        .thenApply(
            recent ->
                recent.rivalOf(batch) != null || recent.abandoned().contains(batch.contents()));
  }

  /** It fails if other records may have had these numbers. */
  public CompletableFuture<?> note(RecentBatches.Noted batch) {
    return call(new NoteBatch(topic, name, batch, incarnation));
  }

  public static RecentBatches.Noted noteOf(
      long first,
      long last,
      long fingerprint,
      long contents,
      int listener,
      RecordHashes hashes,
      NullMarks nulls) {
    return new RecentBatches.Noted(
        onWire(first),
        onWire(last),
        fingerprint,
        contents,
        listener,
        hashes.packed(),
        nulls.bits());
  }

  private <R> CompletableFuture<R> call(TopicRequest<R> request) {
    return session.submit(done -> session.call(request, options.timeout(), done));
  }

  private static long onWire(long number) {
    return number + 1;
  }
}
