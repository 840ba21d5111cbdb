package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  private static final String NAT = "10.0.0.1";
  private static final String OTHER = "10.0.0.2";

  /** Room for eight clients and two half-open connections. */
  private final ConnectionLimiter limiter = new ConnectionLimiter(8, Duration.ofHours(1));

  @Test
  void oneAddressMayTakeEveryPlaceUntilAnotherNeedsOne() {
    List<Channel> nat = clients(NAT, 9);
    assertThat(nat).filteredOn(Channel::isOpen).isEqualTo(nat.subList(0, 8));

    List<Channel> other = clients(OTHER, 8);

    assertThat(nat).filteredOn(Channel::isOpen).isEqualTo(nat.subList(0, 4));
    assertThat(other).filteredOn(Channel::isOpen).hasSize(4);
  }

  @Test
  void aClosedConnectionFreesItsPlace() {
    var unused = clients(NAT, 8).getFirst().close();

    assertThat(clients(NAT, 1)).allMatch(Channel::isOpen);
  }

  @Test
  void halfOpenConnectionsDisplaceOnlyTheOldestOfTheBusiestAddress() {
    List<Channel> clients = clients(NAT, 8);
    Channel slowHandshake = accept(OTHER);

    List<EmbeddedChannel> flood = Stream.generate(() -> accept(NAT)).limit(100).toList();

    assertThat(clients).allMatch(Channel::isOpen);
    assertThat(slowHandshake.isOpen()).isTrue();
    assertThat(flood).filteredOn(Channel::isOpen).containsExactly(flood.getLast());
  }

  @Test
  void brokersGetInWhenClientsHaveEveryPlace() {
    List<Channel> all = new ArrayList<>(clients(NAT, 8));
    for (int i = 0; i < 20; i++) {
      all.add(accept(NAT));
      ConnectionLimiter.release(all.getLast());
    }

    assertThat(all).allMatch(Channel::isOpen);
  }

  @Test
  void noHandlerCanDelayAnEviction() {
    Channel graceful = accept(NAT);
    graceful
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void close(ChannelHandlerContext context, ChannelPromise promise) {}
            });

    for (int i = 0; i < 10; i++) {
      accept(NAT);
    }

    assertThat(graceful.isOpen()).isFalse();
  }

  @Test
  void aNetworkOfIpv6CountsAsOneAddress() {
    for (int host = 1; host <= 8; host++) {
      clients("2001:db8::" + host, 1);
    }

    assertThat(clients(OTHER, 4)).allMatch(Channel::isOpen);
  }

  @Test
  void onlyAHalfOpenConnectionTimesOut() {
    List<EmbeddedChannel> both = List.of(accept(NAT), accept(NAT));
    ConnectionLimiter.establish(both.getLast(), "");

    for (EmbeddedChannel channel : both) {
      channel.advanceTimeBy(2, TimeUnit.HOURS);
      channel.runPendingTasks();
    }

    assertThat(both).map(Channel::isOpen).containsExactly(false, true);
  }

  private List<Channel> clients(String host, int count) {
    List<Channel> clients = new ArrayList<>();
    while (clients.size() < count) {
      clients.add(accept(host));
      ConnectionLimiter.establish(clients.getLast(), "");
    }
    return clients;
  }

  private EmbeddedChannel accept(String host) {
    var channel =
        new EmbeddedChannel(DefaultChannelId.newInstance()) {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(host, 50_000);
          }
        };
    limiter.accept(channel);
    return channel;
  }
}
