package dev.keel.runtime.rpc;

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

  /** Calls for vnodes may take one part in this many of the heap, since cursors decode large. */
  private static final int VNODE_CALLS_HEAP_DIVISOR = 16;

  /** A client may always have this much in progress, so that other clients cannot starve it. */
  private static final long GUARANTEED_OPEN_BYTES = 16 << 10;

  private static final long MAX_BUFFERED_BYTES = 256 << 20;
  private static final long REVIEW_EVERY_BYTES = 16 << 20;

  /** A connection as it was at one moment: its bytes may be leaving on another thread. */
  private record Stuck(ServerConnection connection, int reviews, long bytes) {}

  /** For each connection, how many reviews in a row have found bytes waiting on it. */
  private final Map<ServerConnection, Integer> all = new LinkedHashMap<>();

  private final Loop loop;
  private final long maxVnodeCallBytes;
  private long openBytes;
  private long vnodeCallBytes;
  private long sinceReviewBytes;
  private boolean reviewDue;

  ServerConnections(Loop loop, long heapBytes) {
    this.loop = loop;
    this.maxVnodeCallBytes = Math.min(MAX_OPEN_BYTES, heapBytes / VNODE_CALLS_HEAP_DIVISOR);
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
    return openBytes < MAX_OPEN_BYTES || clientOpenBytes <= GUARANTEED_OPEN_BYTES;
  }

  /** The same for a client's call for a vnode, or one that a broker may be making for a client. */
  boolean canAdmitForVnode(long callerOpenBytes) {
    return vnodeCallBytes < maxVnodeCallBytes || callerOpenBytes <= GUARANTEED_OPEN_BYTES;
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
    for (; bufferedBytes > MAX_BUFFERED_BYTES; closed++) {
      bufferedBytes -= stuck.getLast().bytes();
      stuck.removeLast().connection().onClosed();
    }
    if (closed > 0) {
      LOG.info(
          "Closed {} connections that were holding memory, by reading or sending slowly.", closed);
    }
  }
}
