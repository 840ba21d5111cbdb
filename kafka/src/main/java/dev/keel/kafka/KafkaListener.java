package dev.keel.kafka;

import dev.keel.client.internal.InternalClient;
import dev.keel.gateway.http.BearerTokens;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.runtime.HeapShare;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.real.ConnectionLimiter;
import dev.keel.runtime.real.ReadThrottle;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves Kafka's producers on one thread of its own, which never blocks. */
public final class KafkaListener {
  private static final long MAX_IN_FLIGHT_BYTES = 128 << 20;

  /** Apart from the requests' budget, so that idle connections cannot hold up any request. */
  private static final long MAX_STREAM_STATE_BYTES = 64 << 20;

  private static final long STOP_TIMEOUT_MILLIS = 500;

  private final InternalClient client;
  private final Authenticator authenticator;
  private final BooleanSupplier inMinority;
  private final MetadataResponder metadata;
  private final Consumer<String> refusalCounter;
  private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final ReadThrottle throttle = new ReadThrottle();
  private final ConnectionLimiter connections =
      new ConnectionLimiter(
          ConnectionLimiter.percentOfFileLimit(5, 10_000), ConnectionLimiter.HANDSHAKE_TIMEOUT);
  private final MemoryBudget budget = new MemoryBudget(HeapShare.of(MAX_IN_FLIGHT_BYTES));
  private final MemoryBudget streamsBudget = new MemoryBudget(HeapShare.of(MAX_STREAM_STATE_BYTES));

  private KafkaListener(
      KafkaListenerSettings settings,
      InternalClient client,
      Authenticator authenticator,
      Supplier<Optional<ClusterView>> view,
      BooleanSupplier inMinority,
      Consumer<String> refusalCounter) {
    this.refusalCounter = refusalCounter;
    this.authenticator = authenticator;
    this.client = client;
    this.inMinority = inMinority;
    this.metadata =
        new MetadataResponder(new ListenerDirectory(settings, view, inMinority), client);
  }

  /** Loads Kafka's tables of requests and errors, a thousand classes that any request needs. */
  public static void warmUp() {
    var unusedRequest = ApiKeys.forId(0);
    var unusedError = Errors.forCode((short) 0);
  }

  /**
   * Listens at once.
   *
   * @param tls null for plaintext
   * @param authenticator checks each caller, since the client has every right
   * @param view that of the broker that this listener belongs to
   * @param inMinority whether that broker is in a minority
   * @param refusalCounter takes the code of each refusal
   * @throws UncheckedIOException if it cannot listen at that address
   */
  public static KafkaListener start(
      KafkaListenerSettings settings,
      @Nullable SslContext tls,
      InternalClient client,
      Authenticator authenticator,
      Supplier<Optional<ClusterView>> view,
      BooleanSupplier inMinority,
      Consumer<String> refusalCounter) {
    EventLoopGroup thread =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("keel-kafka", true), NioIoHandler.newFactory());
    KafkaListener listener =
        new KafkaListener(settings, client, authenticator, view, inMinority, refusalCounter);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(thread)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    if (tls != null) {
                      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    }
                    listener.serve(channel);
                  }
                })
            .bind(settings.listen().host(), settings.listen().port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      var unused = thread.shutdownGracefully();
      throw new UncheckedIOException(
          "Cannot listen at " + settings.listen() + ".", new IOException(bound.cause()));
    }
    listener.channels.add(bound.channel());
    return listener;
  }

  /**
   * Sends the producers elsewhere. A JVM that exits leaves its sockets open and unread for a
   * moment, and what is sent into them with {@code acks=0} is lost.
   */
  public void stop() {
    for (Channel channel : channels) {
      KafkaConnection connection = channel.pipeline().get(KafkaConnection.class);
      if (connection == null) {
        var unused = channel.close();
      } else {
        channel.eventLoop().execute(connection::end);
      }
    }
    channels.newCloseFuture().awaitUninterruptibly(STOP_TIMEOUT_MILLIS);
  }

  /**
   * Reads nothing until the cluster's limits are known. A producer that is dropped tries a seed.
   */
  private void serve(SocketChannel channel) {
    channels.add(channel);
    connections.accept(channel);
    throttle.install(channel);
    var unused =
        client
            .clusterAdmin()
            .view()
            .whenCompleteAsync(
                (view, thrown) -> {
                  if (thrown != null || !channel.isOpen()) {
                    var unusedClose = channel.close();
                    return;
                  }
                  var refusals =
                      new KafkaRefusalLog(String.valueOf(channel.remoteAddress()), refusalCounter);
                  var produces =
                      new ProduceResponder(
                          new ConnectionContext(
                              client, channel.eventLoop(), System::nanoTime, refusals),
                          view.map().maxRecordBytes(),
                          metadata,
                          streamsBudget);
                  var unusedListener =
                      channel.closeFuture().addListener(closed -> produces.close());
                  var sasl =
                      new SaslSession(
                          authenticator, BearerTokens.originOf("Kafka", channel.remoteAddress()));
                  var requests = new KafkaRequestDispatcher(sasl, metadata, produces, refusals);
                  var cutOff = new CutOffPatience(inMinority, requests::producesWithoutAcks);
                  var connection =
                      new KafkaConnection(channel, requests, budget, cutOff::isOver, refusals);
                  connection.awaitAuthentication(sasl);
                  channel.pipeline().addLast(connection);
                  channel.config().setAutoRead(true);
                },
                channel.eventLoop());
  }
}
