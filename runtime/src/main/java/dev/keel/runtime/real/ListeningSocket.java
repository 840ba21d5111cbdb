package dev.keel.runtime.real;

import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Network.Acceptor;
import dev.keel.runtime.Plane;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A listening socket. It has a loop to itself, so a busy plane delays no other's connections, and
 * TLS handshakes take one core at most and no time from any plane.
 */
final class ListeningSocket extends ChannelInitializer<Channel> {
  private static final int MAX_CLIENTS = ConnectionLimiter.percentOfFileLimit(45, 100_000);

  private final RealLoop loop;
  private final IoThreads ioThreads;
  private final Map<Plane, Acceptor> acceptors;
  private final ConnectionLimiter limiter;
  private final @Nullable SslContext tls;

  ListeningSocket(
      RealLoop loop,
      IoThreads ioThreads,
      Map<Plane, Acceptor> acceptors,
      Duration handshakeTimeout,
      @Nullable SslContext tls) {
    this.tls = tls;
    this.loop = loop;
    this.ioThreads = ioThreads;
    this.acceptors = Map.copyOf(acceptors);
    this.limiter = new ConnectionLimiter(MAX_CLIENTS, handshakeTimeout);
  }

  void bind(Address address) {
    InetSocketAddress local = HostNameResolver.lookUp(address);
    if (local.isUnresolved()) {
      throw cannotListen(address, new UnknownHostException("no host has that name"));
    }
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop.netty())
            .channelFactory(NettyTransport.BEST.serverSockets())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(this)
            .bind(local);
    // Netty's own futures refuse to block some of its threads, and any thread may be here.
    var bound = new CompletableFuture<Boolean>();
    binding.addListener(done -> bound.complete(done.isSuccess()));
    if (!bound.join()) {
      throw cannotListen(address, binding.cause());
    }
  }

  @Override
  protected void initChannel(Channel channel) {
    if (tls != null) {
      SslHandler handler = tls.newHandler(channel.alloc());
      handler.setHandshakeTimeoutMillis(0); // The limiter's timeout covers the handshake.
      handler.setCloseNotifyFlushTimeoutMillis(TlsDialer.CLOSE_TIMEOUT.toMillis());
      channel.pipeline().addLast(handler);
    }
    channel.pipeline().addLast(new PreambleHandler(ioThreads, channel, acceptors));
    limiter.accept(channel);
  }

  private UncheckedIOException cannotListen(Address address, Throwable cause) {
    loop.stop();
    // The native transport puts the call and its error number before the system's own words.
    String reason = String.valueOf(cause.getMessage()).replaceFirst(".*: ", "");
    return new UncheckedIOException(
        "Cannot listen at " + address + ": " + reason.toLowerCase(Locale.ROOT) + ".",
        new IOException(cause));
  }
}
