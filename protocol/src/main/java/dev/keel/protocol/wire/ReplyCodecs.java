package dev.keel.protocol.wire;

import dev.keel.protocol.codec.Codec;
import java.lang.reflect.ParameterizedType;

/** Finds the codec for a request's reply, from the type argument of its first interface. */
final class ReplyCodecs extends ClassValue<Codec<?>> {
  static final ReplyCodecs BY_REQUEST = new ReplyCodecs();

  @Override
  protected Codec<?> computeValue(Class<?> request) {
    ParameterizedType family = (ParameterizedType) request.getGenericInterfaces()[0];
    return Codec.of((Class<?>) family.getActualTypeArguments()[0]);
  }
}
