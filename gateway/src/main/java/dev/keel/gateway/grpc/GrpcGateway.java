package dev.keel.gateway.grpc;

import dev.keel.client.internal.InternalClient;
import dev.keel.common.ErrorCode;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.gateway.http.RefusalLog;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.runtime.HeapShare;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.real.tls.BrokerTls;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionService;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import keel.v1.AdminGrpc;
import keel.v1.KeelGrpc;
import org.jspecify.annotations.Nullable;

/**
 * Serves the gRPC API, with the standard health and reflection services, which need no access
 * token.
 */
public final class GrpcGateway {
  private static final int MAX_MESSAGE_BYTES = ClusterMap.HIGHEST_MAX_RECORD_BYTES + (1 << 20);

  /** What each call may have sent that the broker has not asked for yet. */
  private static final int WINDOW_BYTES = 128 << 10;

  /** Client libraries leave a broker when its health check says so, and must do that in time. */
  private static final long HEALTH_PERIOD_MILLIS = 100;

  private static final long MAX_ARRIVING_BYTES = 128 << 20;

  /**
   * gRPC warns, with a stack trace, of each stream that a caller breaks. Loggers are held weakly.
   */
  private static final Logger GRPC_LOG = Logger.getLogger("io.grpc");

  private GrpcGateway() {}

  /**
   * Listens at once, whether or not the cluster has formed, and until the process ends.
   *
   * @param tls null for plaintext
   * @param authenticator checks each caller, since the client has every right
   * @param inMinority whether the broker that this gateway belongs to is in a minority
   * @param ready whether that broker is ready for clients
   * @param failures counts each call that fails
   * @throws UncheckedIOException if it cannot listen at that address
   */
  @SuppressWarnings("deprecation") // Many tools still speak only the first version of reflection.
  public static void start(
      Address listen,
      @Nullable BrokerTls tls,
      InternalClient client,
      Authenticator authenticator,
      BooleanSupplier inMinority,
      BooleanSupplier ready,
      Consumer<ErrorCode> failures) {
    GRPC_LOG.setLevel(Level.SEVERE);
    EventLoopGroup thread =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("keel-grpc", true), NioIoHandler.newFactory());
    var resources = new CallResources(thread, authenticator, inMinority);
    var arriving = new MemoryBudget(HeapShare.of(MAX_ARRIVING_BYTES));
    var channels = new LimitedServerChannels(authenticator.isEnabled());
    var open = new PublicServices();
    var health = new HealthStatusManager();
    report(health, false);
    try {
      NettyServerBuilder.forAddress(new InetSocketAddress(listen.host(), listen.port()))
          .channelFactory(channels)
          .addTransportFilter(channels)
          .bossEventLoopGroup(thread)
          .workerEventLoopGroup(thread)
          .sslContext(tls == null ? null : tls.forGrpc())
          .directExecutor()
          .maxInboundMessageSize(MAX_MESSAGE_BYTES)
          .maxConcurrentCallsPerConnection(2 * CallResources.MAX_CALLS)
          .flowControlWindow(WINDOW_BYTES)
          .keepAliveTime(30, TimeUnit.SECONDS)
          .permitKeepAliveTime(1, TimeUnit.SECONDS)
          .permitKeepAliveWithoutCalls(true)
          .maxConnectionIdle(5, TimeUnit.MINUTES)
          .addStreamTracerFactory(TransferLimits.factory(thread, arriving))
          .addStreamTracerFactory(new RefusalTracer(new RefusalLog("gRPC", failures)))
          .addService(KeelService.of(client, resources))
          .addService(new AdminService(client.clusterAdmin()).bind(resources))
          .addService(open.limit(health.getHealthService()))
          .addService(open.limit(ProtoReflectionServiceV1.newInstance()))
          .addService(open.limit(ProtoReflectionService.newInstance()))
          .fallbackHandlerRegistry(new UnknownMethods())
          .build()
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot serve gRPC at " + listen + ".", e);
    }
    checkHealth(health, client, resources, ready);
  }

  /** The view is cached, so this costs the cluster nothing however many brokers do it. */
  private static void checkHealth(
      HealthStatusManager health,
      InternalClient client,
      CallResources resources,
      BooleanSupplier ready) {
    resources.whenDone(
        client.clusterAdmin().view(),
        (view, thrown) -> {
          report(health, thrown == null && ready.getAsBoolean());
          var unused =
              resources
                  .thread()
                  .schedule(
                      () -> checkHealth(health, client, resources, ready),
                      thrown == null ? HEALTH_PERIOD_MILLIS : 1000,
                      TimeUnit.MILLISECONDS);
        });
  }

  private static void report(HealthStatusManager health, boolean serving) {
    for (String service : List.of("", KeelGrpc.SERVICE_NAME, AdminGrpc.SERVICE_NAME)) {
      health.setStatus(service, serving ? ServingStatus.SERVING : ServingStatus.NOT_SERVING);
    }
  }
}
