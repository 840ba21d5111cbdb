package dev.keel.runtime.real;

import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;

/** Frames over TCP. */
final class RealNetwork implements Network {
  /** Past this, a fresh attempt is likely to get through sooner than TCP's own retries. */
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

  private final RealHost host;
  private final HostNameResolver resolver;
  private final Duration preambleTimeout;

  RealNetwork(RealHost host, HostNameResolver resolver, Duration preambleTimeout) {
    this.host = host;
    this.resolver = resolver;
    this.preambleTimeout = preambleTimeout;
  }

  @Override
  public void listen(Address address, Map<Plane, Acceptor> acceptors) {
    new ListeningSocket(
            (RealLoop) host.newLoop("listener"), new IoThreads(host), acceptors, preambleTimeout)
        .bind(address);
  }

  @Override
  public Connection connect(Loop loop, Address address, Plane plane, Connection.Handler handler) {
    RealLoop owner = (RealLoop) loop;
    owner.checkCurrent();
    RealConnection connection = new RealConnection(owner, owner);
    connection.reportTo(made -> handler);
    resolver.resolve(address, owner, remote -> dial(owner, remote, plane, connection));
    return connection;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A socket that fails ends up closed.
  private static void dial(
      RealLoop loop, InetSocketAddress remote, Plane plane, RealConnection connection) {
    if (remote.isUnresolved()) {
      loop.observer().dialEnded(plane, false);
      connection.abandon();
      return;
    }
    ChannelFuture dialing =
        new Bootstrap()
            .group(loop.netty())
            .channelFactory(NettyTransport.BEST.sockets())
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(remote);
    dialing.addListener(
        done -> {
          loop.observer().dialEnded(plane, done.isSuccess());
          if (done.isSuccess()) {
            loop.countConnection(dialing.channel(), plane, false);
            dialing
                .channel()
                .writeAndFlush(Preamble.of(plane))
                .addListener(said -> loop.run(() -> connection.attach(dialing.channel())));
          } else {
            connection.abandon();
          }
        });
  }
}
