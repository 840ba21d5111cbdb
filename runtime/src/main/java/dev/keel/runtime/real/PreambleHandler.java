package dev.keel.runtime.real;

import static java.util.Objects.requireNonNull;

import dev.keel.runtime.Network.Acceptor;
import dev.keel.runtime.Plane;
import dev.keel.runtime.real.tls.BrokerCertificates;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.Map;
import javax.net.ssl.SSLEngine;

/**
 * Reads an incoming socket's preamble, and then moves the socket to the loop that serves its plane.
 * Under TLS the handshake comes first, and only a broker may ask for a plane other than the
 * clients'.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails ends up closed.
final class PreambleHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private final IoThreads ioThreads;
  private final Channel channel;
  private final Map<Plane, Acceptor> acceptors;

  /** What has been read so far. Frames may have come in the same packet as the preamble. */
  private final ByteBuf received = Unpooled.buffer();

  private boolean decided;
  private boolean lacksBrokerCertificate;

  PreambleHandler(IoThreads ioThreads, Channel channel, Map<Plane, Acceptor> acceptors) {
    this.ioThreads = ioThreads;
    this.channel = channel;
    this.acceptors = acceptors;
    this.lacksBrokerCertificate = channel.pipeline().get(SslHandler.class) != null;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel.read();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      SSLEngine engine = channel.pipeline().get(SslHandler.class).engine();
      lacksBrokerCertificate = !BrokerCertificates.isPeerABroker(engine.getSession());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    received.writeBytes(bytes);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (received.writerIndex() < Preamble.BYTES) {
      channel.read();
    } else if (!decided) {
      decided = true;
      Preamble.read(received)
          .filter(acceptors::containsKey)
          .filter(plane -> plane == Plane.CLIENTS || !lacksBrokerCertificate)
          .ifPresentOrElse(this::moveTo, channel::close);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    channel.close();
  }

  private void moveTo(Plane plane) {
    Acceptor acceptor = requireNonNull(acceptors.get(plane));
    RealLoop next = plane == Plane.CLIENTS ? ioThreads.assign(channel) : (RealLoop) acceptor.loop();
    next.countConnection(channel, plane, true);
    channel
        .deregister()
        .addListener(
            left -> {
              if (channel.isActive()) {
                channel.pipeline().remove(this);
                next.netty()
                    .register(channel)
                    .addListener(in -> next.run(() -> serve(acceptor, next)));
              } else {
                // The other end has already closed, but what it sent first still counts.
                next.execute(() -> serve(acceptor, next));
              }
            });
  }

  private void serve(Acceptor acceptor, RealLoop socketLoop) {
    RealConnection connection =
        new RealConnection((RealLoop) acceptor.loop(), socketLoop, lacksBrokerCertificate);
    connection.attach(channel);
    connection.reportTo(acceptor.accept());
    connection.receive(received);
  }
}
