package dev.keel.gateway;

import dev.keel.client.internal.InternalClient;
import dev.keel.common.ErrorCode;
import dev.keel.gateway.api.HttpApi;
import dev.keel.gateway.console.ConsoleFiles;
import dev.keel.gateway.http.HttpLimits;
import dev.keel.gateway.http.HttpRoute;
import dev.keel.gateway.http.HttpServer;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.real.tls.BrokerTls;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the HTTP API and the console on one thread of its own, which never blocks. */
public final class Gateway implements AutoCloseable {
  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("keel-http", true), NioIoHandler.newFactory());

  private final EventLoopGroup acceptor =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("keel-http-accept", true), NioIoHandler.newFactory());

  private Gateway() {}

  /**
   * Listens at once, whether or not the cluster has formed. The caller still owns the client.
   *
   * @param tls null for plain HTTP
   * @param authenticator checks each caller, since the client has every right
   * @param inMinority whether the broker that this gateway belongs to is in a minority
   * @param whyNotReady that broker's answer to a readiness probe
   * @param failures counts each request that fails
   * @param brokerRoutes served beside the API, for what only that broker knows
   * @throws UncheckedIOException if it cannot listen at that address
   */
  public static Gateway start(
      Address listen,
      @Nullable BrokerTls tls,
      InternalClient client,
      Authenticator authenticator,
      BooleanSupplier inMinority,
      Supplier<Optional<Failure>> whyNotReady,
      Consumer<ErrorCode> failures,
      HttpRoute... brokerRoutes) {
    Gateway gateway = new Gateway();
    try {
      List<HttpRoute> routes =
          new ArrayList<>(
              HttpApi.routes(client, inMinority, whyNotReady, gateway.thread, brokerRoutes));
      routes.addAll(ConsoleFiles.routes());
      new HttpServer(routes, HttpLimits.DEFAULT, authenticator, failures)
          .listen(gateway.acceptor, gateway.thread, listen, tls == null ? null : tls.forGateway());
      return gateway;
    } catch (UncheckedIOException e) {
      gateway.close();
      throw e;
    }
  }

  /** Drops every connection, and returns once the port is free. */
  @Override
  public void close() {
    acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
