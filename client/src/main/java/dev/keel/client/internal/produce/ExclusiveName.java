package dev.keel.client.internal.produce;

import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SequenceRules;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.ClaimName;
import dev.keel.protocol.wire.TopicRequest.TakeName;
import dev.keel.protocol.wire.TopicRequest.TakeName.Tenure;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A producer's name in one topic, which Kafka's listeners take from each other. */
public final class ExclusiveName {
  private final ClientSession session;
  private final InFlightWindows inFlightWindows;
  private final TopicName topic;
  private final ProducerOptions options;
  private final String name;
  private final @Nullable String owner;
  private final ProducerId id;

  public ExclusiveName(
      ClientSession session,
      InFlightWindows inFlightWindows,
      String topic,
      ProducerOptions options,
      @Nullable String owner) {
    this.session = session;
    this.inFlightWindows = inFlightWindows;
    this.topic = new TopicName(topic);
    this.options = options;
    this.name = Objects.requireNonNull(options.name());
    this.owner = owner;
    this.id = new NameTerms(owner, SequenceRules.DEFAULT).idOf(name);
  }

  public CompletableFuture<Tenure> take(int listener, long boot) {
    var request = new TakeName(topic, id, listener, boot, owner);
    return session.submit(done -> session.call(request, options.timeout(), done));
  }

  /** Whether the tenure lasted until after this call. It fails only if nobody could tell. */
  public CompletableFuture<Boolean> lasts(Tenure tenure) {
    var request = new ClaimName(topic, id, tenure.claim().floor(), rulesOf(tenure), owner);
    return session.submit(
        done ->
            session.call(
                request,
                options.timeout(),
                Callback.of(
                    claim -> done.ok(claim.equals(tenure.claim())),
                    failure -> {
                      if (failure.isTransient()) {
                        done.fail(failure);
                      } else {
                        done.ok(false);
                      }
                    })));
  }

  /** No record of this producer is stored after one of the same key from a later tenure. */
  public KeelProducer producerFor(Tenure tenure) {
    return new KeelProducer(
        session,
        inFlightWindows,
        options.named(name, tenure.claim().floor() - 1), // On the wire, numbers begin at 1.
        new NameTerms(owner, rulesOf(tenure)));
  }

  private static SequenceRules rulesOf(Tenure tenure) {
    return new SequenceRules(false, tenure.topic(), false);
  }
}
