package dev.keel.gateway.grpc;

import dev.keel.runtime.real.ConnectionLimiter;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerTransportFilter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Puts gRPC's connections under a {@link ConnectionLimiter}. gRPC shows no socket to its user, so
 * this sees each at the listening channel, and finds it again by its addresses once HTTP/2's
 * settings have come. It is used only on the gateway's thread.
 */
final class LimitedServerChannels extends ServerTransportFilter
    implements ChannelFactory<ServerChannel> {
  private record Ends(@Nullable SocketAddress local, @Nullable SocketAddress remote) {}

  private final ConnectionLimiter limiter =
      new ConnectionLimiter(
          ConnectionLimiter.percentOfFileLimit(5, 10_000), ConnectionLimiter.HANDSHAKE_TIMEOUT);
  private final Map<Ends, Channel> sockets = new HashMap<>();
  private final boolean needsTokens;

  LimitedServerChannels(boolean needsTokens) {
    this.needsTokens = needsTokens;
  }

  @Override
  public ServerChannel newChannel() {
    ServerChannel listening = new NioServerSocketChannel();
    listening
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                Channel socket = (Channel) accepted;
                var ends = new Ends(socket.localAddress(), socket.remoteAddress());
                context.fireChannelRead(socket); // This registers it.
                sockets.put(ends, socket);
                var unused =
                    socket.closeFuture().addListener(closed -> sockets.remove(ends, socket));
                limiter.accept(socket);
              }
            });
    return listening;
  }

  @Override
  public Attributes transportReady(Attributes transport) {
    Channel socket =
        sockets.get(
            new Ends(
                transport.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
                transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
    if (socket != null) {
      if (needsTokens) {
        ConnectionLimiter.waiveDeadline(socket);
      } else {
        ConnectionLimiter.establish(socket, "");
      }
    }
    return transport.toBuilder().set(GrpcConnection.KEY, new GrpcConnection(socket)).build();
  }
}
