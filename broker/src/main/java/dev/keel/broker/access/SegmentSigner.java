package dev.keel.broker.access;

import dev.keel.common.Bytes;
import dev.keel.protocol.access.Hmac;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.SegmentSignature;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.runtime.access.Authenticator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Signs the locations that a client is given, and checks those that it shows, on one loop. */
final class SegmentSigner {
  private record Statement(TopicName topic, SegmentId segment, long end) {}

  private static final Codec<Statement> CODEC = Codec.of(Statement.class);

  private final List<Hmac> keys;

  SegmentSigner(Authenticator authenticator) {
    this.keys =
        authenticator.derive("segment signatures").stream()
            .map(secret -> new Hmac(secret.key()))
            .toList();
  }

  TopicRequest.Locate.Locations sign(TopicName topic, TopicRequest.Locate.Locations found) {
    Map<SegmentId, List<SegmentLocation>> successors = new LinkedHashMap<>();
    found.successors().forEach((segment, next) -> successors.put(segment, sign(topic, next)));
    return new TopicRequest.Locate.Locations(
        sign(topic, found.locations()), successors, found.history());
  }

  /** The segment's topic, or null unless a broker has vouched for that and for the stream's end. */
  @Nullable TopicName verifiedTopicOf(Notice.Subscribe request) {
    SegmentSignature signature = request.signature();
    if (signature == null) {
      return null;
    }
    Bytes statement =
        CODEC.encode(new Statement(signature.topic(), request.segment(), request.until()));
    return keys.stream().anyMatch(key -> key.verifies(statement, signature.hmac()))
        ? signature.topic()
        : null;
  }

  private List<SegmentLocation> sign(TopicName topic, List<SegmentLocation> locations) {
    return locations.stream()
        .map(location -> location.signed(signatureOf(topic, location)))
        .toList();
  }

  private SegmentSignature signatureOf(TopicName topic, SegmentLocation location) {
    Bytes statement = CODEC.encode(new Statement(topic, location.segment(), location.end()));
    return new SegmentSignature(topic, keys.getFirst().sign(statement));
  }
}
