package dev.keel.broker.access;

import dev.keel.common.Bytes;
import dev.keel.protocol.access.Hmac;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.runtime.access.Authenticator;
import java.nio.ByteBuffer;
import java.util.List;

/** Signs and checks {@link SignedEnd}s, on one loop. */
public final class EndSigner {

  /** Without access tokens a client may pose as a broker, so this need stop only mistakes. */
  private static final Bytes PUBLIC_KEY = Bytes.wrap(new byte[] {0});

  private final List<Hmac> keys;

  public EndSigner(Authenticator authenticator) {
    this.keys =
        authenticator.isEnabled()
            ? authenticator.derive("signed ends").stream()
                .map(secret -> new Hmac(secret.key()))
                .toList()
            : List.of(new Hmac(PUBLIC_KEY));
  }

  public SignedEnd sign(TopicId topic, KeyRange range, long end) {
    return new SignedEnd(topic, range, end, signature(keys.getFirst(), topic, range, end));
  }

  /**
   * The ends that are proven for these positions' keys. It stops at an end that is forged or out of
   * order, which bounds its work.
   */
  public StepFunction provenBy(List<SignedEnd> signedEnds, StepFunction positions) {
    StepFunction.Builder proven = new StepFunction.Builder();
    long reached = 0;
    for (SignedEnd signedEnd : signedEnds) {
      KeyRange keys = signedEnd.keys();
      if (keys.from() < reached) {
        break;
      }
      reached = keys.to();
      if (!KeySet.of(keys).select(positions).isEmpty()) {
        if (!verifies(signedEnd)) {
          break;
        }
        proven.add(keys.from(), keys.to(), signedEnd.end());
      }
    }
    return proven.build();
  }

  private boolean verifies(SignedEnd signedEnd) {
    return keys.stream()
        .anyMatch(
            key ->
                signature(key, signedEnd.topic(), signedEnd.keys(), signedEnd.end())
                    == signedEnd.signature());
  }

  /** 64 bits are enough, since each guess takes a request. */
  private static long signature(Hmac key, TopicId topic, KeyRange range, long end) {
    ByteBuffer statement = ByteBuffer.allocate(4 * Long.BYTES);
    statement.putLong(topic.value()).putLong(range.from()).putLong(range.to()).putLong(end);
    return ByteBuffer.wrap(key.sign(Bytes.wrap(statement.array())).toArray()).getLong();
  }
}
