package dev.keel.runtime.real;

import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.real.tls.BrokerCertificates;
import dev.keel.runtime.real.tls.BrokerTls;
import dev.keel.runtime.real.tls.TlsContext;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.time.Duration;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the TLS handshakes of a host's outgoing connections on a loop of its own, so that a burst
 * of dials takes no time from the loops that serve records and Raft.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails ends up closed.
final class TlsDialer {
  /** A close waits no longer than this for a full socket to take the closing alert. */
  static final Duration CLOSE_TIMEOUT = Duration.ofMillis(100);

  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WARNING_GAP = Duration.ofSeconds(30);
  private static final Logger LOG = LoggerFactory.getLogger(TlsDialer.class);

  private final RealLoop loop;
  private final TlsContext tls;
  private long nextWarningNanos;

  TlsDialer(RealLoop loop, TlsContext tls) {
    this.loop = loop;
    this.tls = tls;
    this.nextWarningNanos = loop.nanoTime();
  }

  RealLoop loop() {
    return loop;
  }

  /**
   * Makes the handshake on a socket of this loop. If that succeeds, it moves the socket to {@code
   * owner}, and tells {@code done} there. Otherwise it closes the socket, and tells {@code done}
   * here.
   */
  void secure(Channel socket, Address peer, RealLoop owner, Consumer<Boolean> done) {
    SslHandler handler = tls.dialer().newHandler(socket.alloc(), peer.host(), peer.port());
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT.toMillis());
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT.toMillis());
    var closer = new CloseOnError();
    socket.pipeline().addLast(handler, closer);
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              Throwable fault = handshake.isSuccess() ? faultOfPeer(handler) : handshake.cause();
              if (fault == null) {
                socket.deregister().addListener(left -> move(socket, closer, owner, done));
              } else {
                explain(peer, fault);
                socket.close();
                done.accept(false);
              }
            });
  }

  /** A broker sends Raft and records only to a broker, and not to any service of its CA. */
  private @Nullable SSLException faultOfPeer(SslHandler handler) {
    return tls instanceof BrokerTls
            && !BrokerCertificates.isPeerABroker(handler.engine().getSession())
        ? new SSLException("its certificate lacks the URI " + BrokerCertificates.URI)
        : null;
  }

  private static void move(
      Channel socket, CloseOnError closer, RealLoop owner, Consumer<Boolean> done) {
    if (!socket.isActive()) {
      done.accept(false);
      return;
    }
    socket.pipeline().remove(closer);
    owner.netty().register(socket).addListener(registered -> done.accept(registered.isSuccess()));
  }

  /** The caller sees only a closed connection, which a wrong CA or name would not explain. */
  private void explain(Address peer, Throwable cause) {
    boolean refused =
        cause instanceof SSLException && !(cause instanceof SslHandshakeTimeoutException);
    if (refused && loop.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = loop.nanoTime() + WARNING_GAP.toNanos();
      LOG.warn("The TLS handshake with {} failed: {}.", peer, TlsContext.reasonFor(cause));
    }
  }

  private static final class CloseOnError extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
