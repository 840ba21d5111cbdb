package dev.keel.protocol.wire;

import dev.keel.common.Bytes;
import dev.keel.protocol.Tag;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.VersionRange;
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
        Frame.Hearing,
        Frame.Flushed,
        Frame.Tunnel,
        Frame.Forked,
        Notice {
  Codec<Frame> CODEC = Codec.of(Frame.class);

  /**
   * The first frame of a connection.
   *
   * @param from the caller's disk, if it is a broker
   * @param to the disk that it wants; any other closes the connection
   * @param secret a client's access token, which holds for all that it sends on this connection
   * @param seen the boot that last welcomed a client here
   * @param padding tests that the path carries full packets
   * @param cluster the caller's, if it knows that
   */
  @Tag(1)
  record Hello(
      @Nullable DiskId from,
      @Nullable DiskId to,
      VersionRange versions,
      @Nullable AccessSecret secret,
      @Nullable FlushWatermark seen,
      Bytes padding,
      @Nullable ClusterId cluster)
      implements Frame {
    public Hello(@Nullable DiskId from, @Nullable DiskId to) {
      this(from, to, VersionRange.PROTOCOL, null);
    }

    public Hello(
        @Nullable DiskId from,
        @Nullable DiskId to,
        VersionRange versions,
        @Nullable AccessSecret secret) {
      this(from, to, versions, secret, null, Bytes.EMPTY, null);
    }

    public Hello paddedWith(Bytes padding) {
      return new Hello(from, to, versions, secret, seen, padding, cluster);
    }
  }

  /**
   * The answer to a {@link Hello}. If the two ends have no version in common, no call is served.
   *
   * @param boot the start of this boot, for a client's next hello
   * @param restored whether the disk has been restored from before the boot that the client saw
   * @param padding the hello's, which tests the path back
   * @param lineage that of the broker's cluster, if it has one
   */
  @Tag(2)
  record Welcome(
      VersionRange versions,
      @Nullable FlushWatermark boot,
      boolean restored,
      Bytes padding,
      @Nullable ClusterLineage lineage)
      implements Frame {
    public Welcome(VersionRange versions) {
      this(versions, null, false, Bytes.EMPTY, null);
    }

    public Welcome() {
      this(VersionRange.PROTOCOL);
    }
  }

  @Tag(3)
  record Call(long id, Request<?> request) implements Frame {}

  /** A call's reply, in the encoding of its request's reply type. */
  @Tag(4)
  record Answer(long id, Bytes reply) implements Frame {}

  /** A call's failure. */
  @Tag(5)
  record Refusal(long id, Failure failure) implements Frame {}

  /** A keepalive request, which the server echoes with its padding. */
  @Tag(6)
  record Ping(Bytes padding) implements Frame {
    public Ping() {
      this(Bytes.EMPTY);
    }
  }

  /** A sign of life for a caller whose ping is held up behind a frame that is slow to arrive. */
  @Tag(9)
  record Hearing() implements Frame {}

  /**
   * From one broker to another, in either direction: the sender's flush watermark. A client gets
   * one as the {@link Welcome#boot} of a broker that was still starting.
   */
  @Tag(10)
  record Flushed(FlushWatermark watermark) implements Frame, BetweenBrokers {}

  /**
   * A gateway's first frame, in place of a hello, at a broker that is to pass the whole connection
   * on to the one that {@code hello} names.
   */
  @Tag(11)
  record Tunnel(Hello hello) implements Frame {}

  /** From a broker, ahead of its next frame: the lineage in its {@link Welcome} has changed. */
  @Tag(13)
  record Forked(ClusterLineage lineage) implements Frame {}
}
