package dev.keel.protocol.wire;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Mark;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Failure;
import org.jspecify.annotations.Nullable;

/**
 * One message on a connection. The end that dialled says {@link Hello} first, and makes the calls.
 */
public sealed interface Frame
    permits Frame.Hello,
        Frame.Welcome,
        Frame.Call,
        Frame.Answer,
        Frame.Refusal,
        Frame.Ping,
        Frame.Vigil,
        Frame.Alive,
        Frame.Hearing,
        Frame.Flushed,
        Notice {
  Codec<Frame> CODEC = Codec.of(Frame.class);

  /**
   * Opens a conversation.
   *
   * @param from the caller's disk, if it is a broker
   * @param to the disk that it wants; any other closes the connection
   */
  record Hello(@Nullable DiskId from, @Nullable DiskId to) implements Frame {}

  record Welcome() implements Frame {}

  record Call(long id, Request<?> request) implements Frame {}

  /** A call's reply, in the encoding of its request's reply type. */
  record Answer(long id, Bytes reply) implements Frame {}

  /** A call's failure. */
  record Refusal(long id, Failure failure) implements Frame {}

  /** Asks for a sign of life, and is echoed as one. */
  record Ping() implements Frame {}

  /** Says how often a client wants {@link Alive} from now on, to spare it from pinging. */
  record Vigil(Pace pace) implements Frame {
    public enum Pace {
      NEVER,
      /** Another broker vouches for this one, so only the path between them is in doubt. */
      SELDOM,
      OFTEN
    }
  }

  /** A sign of life that was not asked for just now, and so does not show that the sender hears. */
  record Alive() implements Frame {}

  /** A sign of life for a caller whose ping is held up behind a frame that is slow to arrive. */
  record Hearing() implements Frame {}

  /** From one broker to another, in either direction: how far the sender's journal is flushed. */
  record Flushed(Mark mark) implements Frame, BetweenBrokers {}
}
