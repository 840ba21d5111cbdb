package dev.keel.gateway.grpc;

import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.channel.local.LocalServerChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import keel.v1.NewRecord;
import keel.v1.ProduceRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the classes of gRPC, HTTP/2 and Protobuf, by a call within the process, with no socket. */
public final class GrpcWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(GrpcWarmUp.class);

  private GrpcWarmUp() {}

  public static void run() {
    var request = ProduceRequest.newBuilder().addRecords(NewRecord.getDefaultInstance()).build();
    var unusedEqual = RequestParser.parseProduce(request.toByteArray()).equals(request);
    EventLoopGroup thread =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("keel-warm-up", true), LocalIoHandler.newFactory());
    try {
      checkHealth(new LocalAddress("keel-warm-up"), thread);
    } catch (IOException | StatusRuntimeException e) {
      LOG.info("gRPC could not be warmed up, so its first call will be slow.", e);
    } finally {
      var unused = thread.shutdownGracefully();
    }
  }

  private static void checkHealth(LocalAddress address, EventLoopGroup thread) throws IOException {
    Server server =
        NettyServerBuilder.forAddress(address)
            .channelType(LocalServerChannel.class)
            // gRPC sets this option by default, and Netty warns that a local channel lacks it.
            .withChildOption(ChannelOption.SO_KEEPALIVE, null)
            .bossEventLoopGroup(thread)
            .workerEventLoopGroup(thread)
            .directExecutor()
            .addService(new HealthStatusManager().getHealthService())
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(address)
            .channelType(LocalChannel.class, LocalAddress.class)
            .withOption(ChannelOption.SO_KEEPALIVE, null)
            .eventLoopGroup(thread)
            .directExecutor()
            .overrideAuthority("localhost")
            .usePlaintext()
            .build();
    try {
      var unused =
          HealthGrpc.newBlockingStub(channel)
              .withDeadlineAfter(10, TimeUnit.SECONDS)
              .check(HealthCheckRequest.getDefaultInstance());
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }
}
