package dev.keel.runtime.real;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds one listener's connections. No address has a limit of its own, since it may be a NAT with
 * thousands of clients behind it. Once the listener is full, the address and access token with the
 * most connections give one up. Any thread may use it.
 *
 * <p>A connection is <i>half-open</i> until its first valid message with a valid token. Half-open
 * connections have places of their own, so they never displace a client, and a broker gets in
 * however many clients there are.
 */
public final class ConnectionLimiter {
  public static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);
  private static final AttributeKey<Admission> ADMISSION = AttributeKey.valueOf("keel-admission");

  /** Each may hold the buffers of a TLS handshake. */
  private static final int MAX_HALF_OPEN = 4096;

  /** {@code party} is the address, and once the connection is a client's, its token too. */
  private record Admission(ConnectionLimiter limiter, String party, Future<?> deadline) {}

  private final ConnectionsByAddress halfOpen = new ConnectionsByAddress();
  private final ConnectionsByAddress clients = new ConnectionsByAddress();
  private final int maxClients;
  private final int maxSockets;
  private final Duration handshakeTimeout;

  /**
   * Half-open connections may take a quarter as many sockets again, and those that clients leave.
   */
  public ConnectionLimiter(int maxClients, Duration handshakeTimeout) {
    this.maxClients = maxClients;
    this.maxSockets = maxClients + Math.ceilDiv(maxClients, 4);
    this.handshakeTimeout = handshakeTimeout;
  }

  /** A share of the process's file descriptors, without which storage could open no file. */
  public static int percentOfFileLimit(int percent, int atMost) {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? (int) Math.min(atMost, unix.getMaxFileDescriptorCount() / 100 * percent)
        : atMost;
  }

  /** Takes a socket that has just been accepted and registered. It is half-open from now on. */
  public void accept(Channel channel) {
    Future<?> deadline =
        channel
            .eventLoop()
            .schedule(() -> expire(channel), handshakeTimeout.toMillis(), TimeUnit.MILLISECONDS);
    var admission = new Admission(this, ConnectionsByAddress.addressOf(channel), deadline);
    channel.attr(ADMISSION).set(admission);
    synchronized (this) {
      halfOpen.add(admission.party(), channel);
      if (halfOpen.size() > Math.min(MAX_HALF_OPEN, maxSockets - clients.size())) {
        evict(halfOpen.ofBusiestAddress().getFirst());
      }
    }
    var unused = channel.closeFuture().addListener(closed -> release(channel));
  }

  /**
   * Counts a half-open connection as a client's, or else closes it and returns false. Later calls
   * change nothing.
   */
  public static boolean establish(Channel channel, String token) {
    Admission admission = channel.attr(ADMISSION).get();
    return admission == null || admission.limiter().promote(channel, token);
  }

  /** Lets a connection that needs no token stay half-open, until another needs its place. */
  public static void waiveDeadline(Channel channel) {
    Admission admission = channel.attr(ADMISSION).get();
    if (admission != null) {
      admission.deadline().cancel(false);
    }
  }

  /** Stops counting a connection: one that has closed, or a broker's. */
  static void release(Channel channel) {
    Admission admission = channel.attr(ADMISSION).get();
    if (admission != null) {
      admission.limiter().remove(channel);
    }
  }

  private synchronized boolean promote(Channel channel, String token) {
    Admission admission = channel.attr(ADMISSION).get();
    if (!halfOpen.remove(admission.party(), channel)) {
      return clients.contains(admission.party(), channel);
    }
    admission.deadline().cancel(false);
    String party = admission.party() + " " + token;
    channel.attr(ADMISSION).set(new Admission(this, party, admission.deadline()));
    if (clients.size() == maxClients) {
      SequencedSet<Channel> busiest = clients.ofBusiestAddress();
      boolean fair = clients.countOf(party) + 1 < busiest.size();
      Channel closed = fair ? busiest.getLast() : channel;
      LOG.warn(
          "Closed a connection from {}, since the listener has its limit of {} clients.",
          closed.remoteAddress(),
          maxClients);
      evict(closed);
      if (!fair) {
        return false;
      }
    }
    clients.add(party, channel);
    return true;
  }

  private synchronized void remove(Channel channel) {
    Admission admission = channel.attr(ADMISSION).get();
    admission.deadline().cancel(false);
    halfOpen.remove(admission.party(), channel);
    clients.remove(admission.party(), channel);
  }

  private synchronized void expire(Channel channel) {
    if (halfOpen.contains(channel.attr(ADMISSION).get().party(), channel)) {
      evict(channel);
    }
  }

  private static void evict(Channel channel) {
    release(channel);
    close(channel);
  }

  /**
   * Bypasses the handlers, since gRPC and TLS would wait for the peer before they close. A socket
   * may move to another loop while the task waits.
   */
  public static void close(Channel channel) {
    if (channel.eventLoop().inEventLoop()) {
      ChannelHandlerContext first = channel.pipeline().firstContext();
      var unused = first == null ? channel.close() : first.close();
    } else if (!channel.eventLoop().isShuttingDown()) {
      channel.eventLoop().execute(() -> close(channel));
    }
  }
}
