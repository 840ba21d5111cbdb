package dev.keel.gateway.grpc;

import static java.util.Objects.requireNonNull;

import dev.keel.runtime.access.Principal;
import dev.keel.runtime.real.ConnectionLimiter;
import io.grpc.Attributes;
import io.grpc.ServerCall;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a connection costs until one of its calls has had a valid access token. It is used
 * only on the gateway's thread.
 */
final class GrpcConnection extends ChannelInboundHandlerAdapter {
  static final Attributes.Key<GrpcConnection> KEY = Attributes.Key.create("keel-connection");

  private static final int MAX_PUBLIC_CALLS = 8;
  private static final int MAX_REFUSALS = 500;
  private static final int MAX_UNREAD_BYTES = 64 << 10;

  /** From the first refusal to the request to go, and from that to the close. */
  private static final long GRACE_SECONDS = 10;

  private final @Nullable Channel socket;
  private boolean hadValidToken;
  private int refusals;
  private int publicCalls;

  /** {@code socket} is null if it has closed already. */
  GrpcConnection(@Nullable Channel socket) {
    this.socket = socket;
    if (socket != null) {
      socket.pipeline().addFirst(this);
    }
  }

  static GrpcConnection of(ServerCall<?, ?> call) {
    return requireNonNull(call.getAttributes().get(KEY));
  }

  void onValidToken(Principal caller) {
    if (!hadValidToken && socket != null) {
      ConnectionLimiter.establish(socket, caller.name());
    }
    hadValidToken = true;
  }

  void onRefusal() {
    if (hadValidToken || socket == null) {
      return;
    }
    Channel refused = socket;
    refusals++;
    if (refusals == 1) {
      // gRPC lets the calls that have begun go on, so a token that has just come good loses none.
      unlessTokenComes(
          refused,
          GRACE_SECONDS,
          () -> {
            var unused = refused.close();
          });
      unlessTokenComes(refused, 2 * GRACE_SECONDS, () -> ConnectionLimiter.close(refused));
    } else if (refusals == MAX_REFUSALS) {
      ConnectionLimiter.close(refused);
    }
  }

  boolean tryOpenPublicCall() {
    boolean room = publicCalls < MAX_PUBLIC_CALLS;
    publicCalls += room ? 1 : 0;
    return room;
  }

  void endPublicCall() {
    publicCalls--;
  }

  /** Flow control does not hold back refusals, or the answers to HTTP/2's own frames. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (!hadValidToken && context.channel().bytesBeforeWritable() > MAX_UNREAD_BYTES) {
      ReferenceCountUtil.release(bytes);
      var unused = context.close();
    } else {
      context.fireChannelRead(bytes);
    }
  }

  private void unlessTokenComes(Channel refused, long seconds, Runnable action) {
    Future<?> timer =
        refused
            .eventLoop()
            .schedule(
                () -> {
                  if (!hadValidToken) {
                    action.run();
                  }
                },
                seconds,
                TimeUnit.SECONDS);
    var unused = refused.closeFuture().addListener(closed -> timer.cancel(false));
  }
}
