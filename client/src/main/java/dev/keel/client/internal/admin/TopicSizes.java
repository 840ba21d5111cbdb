package dev.keel.client.internal.admin;

import static java.util.Objects.requireNonNull;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.TopicSize;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.search.TopicHit;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Measures topics' sizes. */
public record TopicSizes(ClientSession session) {
  private static final Duration SHORT_WAIT = Duration.ofSeconds(1);

  public CompletableFuture<TopicSize> of(String topic) {
    requireNonNull(topic);
    return session.submit(
        done -> session.call(new TopicRequest.MeasureSize(new TopicName(topic)), done));
  }

  /**
   * For showing beside other facts, which must not be lost or held up for it. If the topic does not
   * answer soon, the size of its sealed segments stands in, as an estimate.
   */
  public CompletableFuture<TopicSize> orSealed(TopicName topic, long sealedBytes) {
    return session.submit(done -> measureSoon(topic, sealedBytes, done));
  }

  /** As {@link #orSealed}, for each of a search's hits. */
  public CompletableFuture<List<TopicSize>> ofAll(List<TopicHit> hits) {
    return session.submit(
        done ->
            Gather.all(
                hits,
                (hit, measured) -> measureSoon(hit.name(), hit.sealedBytes(), measured),
                done));
  }

  private void measureSoon(TopicName topic, long sealedBytes, Callback<TopicSize> done) {
    session.call(
        new TopicRequest.MeasureSize(topic),
        SHORT_WAIT,
        Callback.of(done::ok, failure -> done.ok(new TopicSize(sealedBytes, true))));
  }
}
