package dev.keel.runtime.rpc;

import dev.keel.runtime.HeapShare;
import dev.keel.runtime.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server's connections, and the bounds on what all its clients can cost it together. */
final class ServerConnections {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnections.class);

  private static final long MAX_OPEN_BYTES = 256 << 20;

  /**
   * A client may always have this much in progress, so that other clients cannot starve it; or an
   * equal part of the limit, if that is less.
   */
  private static final long GUARANTEED_OPEN_BYTES = 16 << 10;

  private static final long MAX_BUFFERED_BYTES = 256 << 20;
  private static final long REVIEW_EVERY_BYTES = 16 << 20;

  /** A connection as it was at one moment: its bytes may be leaving on another thread. */
  private record Stuck(ServerConnection connection, int reviews, long bytes) {}

  /** For each connection, how many reviews in a row have found bytes waiting on it. */
  private final Map<ServerConnection, Integer> all = new LinkedHashMap<>();

  private final Loop loop;
  private final long maxOpenBytes;
  private final long maxBufferedBytes;
  private long openBytes;
  private long vnodeCallBytes;
  private long sinceReviewBytes;
  private boolean reviewDue;

  ServerConnections(Loop loop, long heapBytes) {
    this.loop = loop;
    this.maxOpenBytes = HeapShare.of(MAX_OPEN_BYTES, heapBytes);
    this.maxBufferedBytes = HeapShare.of(MAX_BUFFERED_BYTES, heapBytes);
  }

  void add(ServerConnection connection) {
    all.put(connection, 0);
  }

  void remove(ServerConnection connection) {
    all.remove(connection);
  }

  void closeIdle() {
    List.copyOf(all.keySet()).forEach(ServerConnection::closeIfIdle);
  }

  /** Whether one client may have this much in calls that are not answered yet. */
  boolean canAdmit(long clientOpenBytes) {
    return openBytes < maxOpenBytes || clientOpenBytes <= guaranteedBytes();
  }

  /** The same for a client's call for a vnode, or one that a broker may be making for a client. */
  boolean canAdmitForVnode(long callerOpenBytes) {
    return vnodeCallBytes < maxOpenBytes || callerOpenBytes <= guaranteedBytes();
  }

  private long guaranteedBytes() {
    return Math.min(GUARANTEED_OPEN_BYTES, maxOpenBytes / Math.max(1, all.size()));
  }

  void opened(long bytes, boolean forVnode) {
    openBytes += bytes;
    vnodeCallBytes += forVnode ? bytes : 0;
  }

  /**
   * Counts bytes that may stay in a connection's buffers. Only traffic can fill them, so it needs
   * no timer.
   */
  void buffered(int bytes) {
    sinceReviewBytes += bytes;
    if (sinceReviewBytes >= REVIEW_EVERY_BYTES && !reviewDue) {
      reviewDue = true;
      loop.execute(this::review);
    }
  }

  /**
   * Closes the clients that have been stuck for longest, until the rest fit. They can come back.
   */
  private void review() {
    reviewDue = false;
    sinceReviewBytes = 0;
    all.replaceAll(
        (connection, reviews) ->
            connection.broker() == null && connection.bufferedBytes() > 0 ? reviews + 1 : 0);
    List<Stuck> stuck = new ArrayList<>();
    all.forEach(
        (connection, reviews) -> {
          if (reviews > 0) {
            stuck.add(new Stuck(connection, reviews, connection.bufferedBytes()));
          }
        });
    long bufferedBytes = stuck.stream().mapToLong(Stuck::bytes).sum();
    stuck.sort(Comparator.comparingInt(Stuck::reviews).thenComparingLong(Stuck::bytes));
    int closed = 0;
    for (; bufferedBytes > maxBufferedBytes; closed++) {
      bufferedBytes -= stuck.getLast().bytes();
      stuck.removeLast().connection().onClosed();
    }
    if (closed > 0) {
      LOG.info(
          "Closed {} connections that were holding memory, by reading or sending slowly.", closed);
    }
  }
}
