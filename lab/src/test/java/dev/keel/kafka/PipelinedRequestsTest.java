package dev.keel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.gateway.http.MemoryBudget;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.runtime.access.Authenticator;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The cluster stands still, so every request stays in progress. */
class PipelinedRequestsTest {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final short VERSION = 9;

  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES);

  @AfterEach
  void stop() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void aConnectionsSmallRequestsShareOneFreeAllowance() throws Exception {
    NioSocketChannel channel = connection();
    var header = new RequestHeader(ApiKeys.METADATA, VERSION, "x".repeat(4000), 1);
    ByteBuffer request =
        new MetadataRequest.Builder(List.of("arrivals"), false)
            .build(VERSION)
            .serializeWithHeader(header);

    thread
        .submit(
            () -> {
              for (int i = 0; i < 60; i++) {
                channel
                    .pipeline()
                    .fireChannelRead(
                        Unpooled.buffer()
                            .writeInt(request.remaining())
                            .writeBytes(request.duplicate()));
              }
            })
        .get();

    assertThat(thread.submit(() -> budget.share().resize(BUDGET_BYTES - 50 * 4000)).get())
        .as("the budget is nearly whole")
        .isFalse();
  }

  private NioSocketChannel connection() throws InterruptedException {
    var listener = SimListener.alone(new SimCluster(1));
    var sasl = new SaslSession(Authenticator.disabled(), "test");
    var channel = new NioSocketChannel();
    thread.register(channel).sync();
    var connection =
        new KafkaConnection(
            channel,
            new KafkaRequestDispatcher(
                sasl, listener.metadata, listener.connect(budget), listener.refusals),
            budget,
            () -> false,
            listener.refusals);
    connection.awaitAuthentication(sasl);
    channel.pipeline().addLast(connection);
    return channel;
  }
}
