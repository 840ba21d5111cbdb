package dev.keel.gateway.http;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.HeapShare;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.real.ConnectionLimiter;
import dev.keel.runtime.real.ReadThrottle;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Accepts connections, up to the limit, and gives each an {@link HttpConnection}. */
public final class HttpServer {
  /** Room for the cursor of a topic with thousands of ranges. */
  private static final int MAX_URL_BYTES = 128 << 10;

  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final long MAX_LARGE_HEADS_BYTES = 64 << 20;

  /** More than the {@link InputGate} passes at once; it passes no more while any wait. */
  private static final int MAX_PIPELINED = 256;

  /** Small, since a connection that does not want to read still holds its last read. */
  private static final RecvByteBufAllocator READS =
      new AdaptiveRecvByteBufAllocator(64, 2 << 10, 16 << 10).maxMessagesPerRead(16);

  private final List<HttpRoute> routes;
  private final Authenticator authenticator;
  private final HttpLimits limits;
  private final RefusalLog refusals;
  private final MemoryBudget memoryBudget;

  /**
   * A request's work outlives a disconnect or a timeout, so the connection limit does not bound it.
   */
  private final Semaphore requestPermits;

  private final ConnectionLimiter connections;
  private final ReadThrottle throttle = new ReadThrottle();
  private final MemoryBudget headBudget = new MemoryBudget(HeapShare.of(MAX_LARGE_HEADS_BYTES));

  public HttpServer(
      List<HttpRoute> routes,
      HttpLimits limits,
      Authenticator authenticator,
      Consumer<ErrorCode> failures) {
    this.refusals = new RefusalLog("HTTP", failures);
    this.routes = routes;
    this.authenticator = authenticator;
    this.limits = limits;
    this.connections =
        new ConnectionLimiter(limits.connections(), ConnectionLimiter.HANDSHAKE_TIMEOUT);
    this.requestPermits = new Semaphore(2 * limits.connections());
    this.memoryBudget = new MemoryBudget(limits.bytesInFlight());
  }

  /**
   * Serves on {@code thread}, which must be a single one, until that is shut down.
   *
   * @param acceptor accepts connections, which blocks for tens of milliseconds whenever Linux grows
   *     the process's table of file descriptors
   */
  public void listen(
      EventLoopGroup acceptor, EventLoopGroup thread, Address address, @Nullable SslContext tls) {
    InetSocketAddress local = new InetSocketAddress(address.host(), address.port());
    if (local.isUnresolved()) {
      throw cannotListen(address, new UnknownHostException("no host has that name"));
    }
    boolean trustsLoopback = local.getAddress().isLoopbackAddress() && !authenticator.isEnabled();
    var crossSite = new CrossSiteCheck(trustsLoopback ? address.host() : null);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptor, thread)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, READS)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    accept(channel, tls, crossSite);
                  }
                })
            .bind(local)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw cannotListen(address, binding.cause());
    }
  }

  private void accept(SocketChannel channel, @Nullable SslContext tls, CrossSiteCheck crossSite) {
    connections.accept(channel);
    throttle.install(channel);
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    var authorizer =
        new HttpAuthorizer(
            authenticator, crossSite, BearerTokens.originOf("HTTP", channel.remoteAddress()));
    var router = new HttpRouter(routes, authorizer);
    var heads = new HeadBudget(headBudget);
    var decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_URL_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setHeadersFactory(heads.counting(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(heads.counting(DefaultHttpHeadersFactory.trailersFactory()));
    channel
        .pipeline()
        .addLast(
            new InputGate(),
            heads.beforeDecoder(),
            new HttpServerCodec(decoding, MAX_PIPELINED),
            heads.afterDecoder(),
            new RequestAssembler(limits.bodyBytes(), memoryBudget, authorizer),
            new HttpConnection(channel, router, limits, memoryBudget, requestPermits, refusals));
  }

  private static UncheckedIOException cannotListen(Address address, Throwable cause) {
    String reason = String.valueOf(cause.getMessage()).toLowerCase(Locale.ROOT);
    return new UncheckedIOException(
        "Cannot serve HTTP at " + address + ": " + reason + ".", new IOException(cause));
  }
}
