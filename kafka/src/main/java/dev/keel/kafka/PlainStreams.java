package dev.keel.kafka;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.protocol.cluster.Address;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** One listener's {@link PlainStream}s, which all its connections share. */
final class PlainStreams {
  /** The next batch of a stream that has been dropped may be refused once. */
  private static final int MAX_IDLE_STREAMS = 10_000;

  private record StreamId(@Nullable String owner, String name, String topic) {}

  private final int listener;
  private final long boot;

  /** The stream that has been unused for longest comes first. */
  private final SequencedMap<StreamId, PlainStream> streams = new LinkedHashMap<>(16, 0.75f, true);

  private long takeovers;

  /** {@code boot} is random. */
  PlainStreams(Address advertised, long boot) {
    this.listener = ListenerDirectory.Node.at(advertised).id();
    this.boot = boot;
  }

  /** How often the listener has taken a stream over. It dates connections without a clock. */
  long takeovers() {
    return takeovers;
  }

  PlainStream of(ConnectionContext context, @Nullable String owner, String clientId, String topic) {
    while (streams.size() > MAX_IDLE_STREAMS && streams.firstEntry().getValue().isIdle()) {
      streams.pollFirstEntry().getValue().endTenure();
    }
    String name = "kafka/client/" + Hashing.xxh3_64().hashCharsToLong(clientId);
    return streams.computeIfAbsent(
        new StreamId(owner, name, topic),
        unused ->
            new PlainStream(
                context
                    .client()
                    .exclusiveName(topic, ProduceResponder.OPTIONS.named(name, 0), owner),
                topic,
                context.thread(),
                listener,
                boot,
                () -> ++takeovers));
  }
}
