package dev.keel.runtime.real;

import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Network.Acceptor;
import dev.keel.runtime.Plane;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A listening socket. It has a loop to itself, so a busy plane delays no other's connections. */
final class ListeningSocket extends ChannelInitializer<Channel> {
  static final Duration PREAMBLE_TIMEOUT = Duration.ofSeconds(10);

  private final RealLoop loop;
  private final IoThreads ioThreads;
  private final Map<Plane, Acceptor> acceptors;
  private final Duration preambleTimeout;

  ListeningSocket(
      RealLoop loop,
      IoThreads ioThreads,
      Map<Plane, Acceptor> acceptors,
      Duration preambleTimeout) {
    this.loop = loop;
    this.ioThreads = ioThreads;
    this.acceptors = Map.copyOf(acceptors);
    this.preambleTimeout = preambleTimeout;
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
    channel
        .pipeline()
        .addLast(new PreambleHandler(loop, ioThreads, channel, acceptors, preambleTimeout));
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
