package dev.keel.runtime.real;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.InetSocketAddress;

/**
 * Keeps a connection's packets small enough for nearly any path. One that drops larger packets
 * without a word (an MTU black hole) would stall the connection for good. The limit is announced in
 * the SYN, so it binds both ends.
 */
final class TcpSegmentLimit {
  /** What is left of 1,280 bytes, which every IPv6 link must carry, after the headers. */
  static final int BYTES = 1220;

  private static final int IPPROTO_TCP = 6;
  private static final int TCP_MAXSEG = 2;
  static final ChannelOption<Integer> OPTION =
      new IntegerUnixChannelOption("TCP_MAXSEG", IPPROTO_TCP, TCP_MAXSEG);

  private TcpSegmentLimit() {}

  /** The JDK's own sockets lack the option, and the loopback interface has no holes. */
  static Bootstrap applyTo(Bootstrap dial, InetSocketAddress remote) {
    return Epoll.isAvailable() && !remote.getAddress().isLoopbackAddress()
        ? dial.option(OPTION, BYTES)
        : dial;
  }
}
