package dev.keel.runtime.real;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** Netty's transport: epoll where that is available, and otherwise NIO. */
record NettyTransport(
    IoHandlerFactory poller,
    ChannelFactory<Channel> sockets,
    ChannelFactory<ServerChannel> serverSockets) {
  static final NettyTransport BEST =
      Epoll.isAvailable()
          ? new NettyTransport(
              EpollIoHandler.newFactory(), EpollSocketChannel::new, EpollServerSocketChannel::new)
          : new NettyTransport(
              NioIoHandler.newFactory(), NioSocketChannel::new, NioServerSocketChannel::new);
}
