package dev.keel.runtime.real;

import dev.keel.protocol.Invariant;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.real.tls.BrokerTls;
import dev.keel.runtime.real.tls.TlsContext;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Frames over TCP, with or without TLS. */
final class RealNetwork implements Network {
  /** Past this, a fresh attempt is likely to get through sooner than TCP's own retries. */
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

  private final RealHost host;
  private final HostNameResolver resolver;
  private final Duration handshakeTimeout;
  private final @Nullable TlsContext tls;
  private final @Nullable TlsDialer tlsDialer;

  RealNetwork(
      RealHost host,
      HostNameResolver resolver,
      @Nullable TlsContext tls,
      Duration handshakeTimeout) {
    this.tls = tls;
    this.tlsDialer = tls == null ? null : new TlsDialer((RealLoop) host.newLoop("tls-dialer"), tls);
    this.host = host;
    this.resolver = resolver;
    this.handshakeTimeout = handshakeTimeout;
  }

  @Override
  public void listen(Address address, Map<Plane, Acceptor> acceptors) {
    Invariant.check(!(tls instanceof TlsContext.Client), "listening with TLS takes a certificate");
    new ListeningSocket(
            (RealLoop) host.newLoop("listener"),
            new IoThreads(host),
            acceptors,
            handshakeTimeout,
            tls instanceof BrokerTls broker ? broker.forKeel() : null)
        .bind(address);
  }

  @Override
  public Connection connect(Loop loop, Address address, Plane plane, Connection.Handler handler) {
    RealLoop owner = (RealLoop) loop;
    owner.checkCurrent();
    RealConnection connection = new RealConnection(owner, owner, false);
    connection.reportTo(made -> handler);
    resolver.resolve(address, owner, remote -> dial(owner, address, remote, plane, connection));
    return connection;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A socket that fails ends up closed.
  private void dial(
      RealLoop loop,
      Address address,
      InetSocketAddress remote,
      Plane plane,
      RealConnection connection) {
    if (remote.isUnresolved()) {
      loop.observer().dialEnded(plane, false);
      connection.abandon();
      return;
    }
    ChannelFuture dialing =
        TcpSegmentLimit.applyTo(new Bootstrap(), remote)
            .group((tlsDialer == null ? loop : tlsDialer.loop()).netty())
            .channelFactory(NettyTransport.BEST.sockets())
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(ChannelOption.AUTO_READ, false)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(remote);
    Channel socket = dialing.channel();
    Consumer<Boolean> ended =
        connected -> {
          loop.observer().dialEnded(plane, connected);
          if (connected) {
            loop.countConnection(socket, plane, false);
            socket
                .writeAndFlush(Preamble.of(plane))
                .addListener(said -> loop.run(() -> connection.attach(socket)));
          } else {
            connection.abandon();
          }
        };
    dialing.addListener(
        done -> {
          if (done.isSuccess() && tlsDialer != null) {
            tlsDialer.secure(socket, address, loop, ended);
          } else {
            ended.accept(done.isSuccess());
          }
        });
  }
}
