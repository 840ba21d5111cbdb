package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.Epoll;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The size of the segments that the dialled end may send, as its kernel reports it. */
class TcpSegmentLimitTest {
  @AutoClose private final Loopback net = new Loopback();

  @Test
  void aDialOverANetworkIsLimited() throws Exception {
    assertThat(segmentBytesAt("192.0.2.1")).isBetween(1_000, TcpSegmentLimit.BYTES);
  }

  @Test
  void aDialOverLoopbackIsNot() throws Exception {
    assertThat(segmentBytesAt("127.0.0.1")).isGreaterThan(TcpSegmentLimit.BYTES);
  }

  /** The dial is set up for that host, and then goes to this machine. */
  private int segmentBytesAt(String host) throws Exception {
    assumeTrue(Epoll.isAvailable());
    var segmentBytes = new CompletableFuture<Integer>();
    new ServerBootstrap()
        .group(((RealLoop) net.host.newLoop("listener")).netty())
        .channelFactory(NettyTransport.BEST.serverSockets())
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel socket) {
                segmentBytes.complete(socket.config().getOption(TcpSegmentLimit.OPTION));
              }
            })
        .bind(net.address.host(), net.address.port())
        .sync();

    TcpSegmentLimit.applyTo(new Bootstrap(), new InetSocketAddress(host, 7400))
        .group(((RealLoop) net.client).netty())
        .channelFactory(NettyTransport.BEST.sockets())
        .handler(new ChannelInboundHandlerAdapter())
        .connect(net.address.host(), net.address.port())
        .sync();
    return segmentBytes.get(30, TimeUnit.SECONDS);
  }
}
