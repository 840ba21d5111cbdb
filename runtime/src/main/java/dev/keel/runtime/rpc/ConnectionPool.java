package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One loop's links to one plane of other brokers: one connection each, made when first needed and
 * dropped when idle. A broker is named by its disk, so that no other can answer for it; or by an
 * address, when it is not yet known who is there.
 */
public final class ConnectionPool {
  /** Hears of the brokers that were called by their disks. */
  public interface Listener {
    /** The link is connected, for the first time or again. */
    default void up(DiskId peer) {}

    /** The link broke or went silent. Its calls fail next, and so do later ones until it is up. */
    default void down(DiskId peer) {}

    /** The link has been silent for over half of its usual patience. */
    default void late(DiskId peer) {}

    default void hear(DiskId peer, Notice notice) {}
  }

  private final PeerConnection.Shared shared;
  private final Function<DiskId, Optional<Address>> directory;
  private final Map<DiskId, PeerConnection> byDisk = new LinkedHashMap<>();
  private final Map<Address, PeerConnection> byAddress = new LinkedHashMap<>();
  private final List<Listener> listeners = new ArrayList<>();

  /** Replaced and never changed, because what a link reports may make others. */
  private List<PeerConnection> all = List.of();

  private @Nullable Timer ticker;
  private boolean closed;

  /**
   * Any thread may make links, but only {@code loop} may use them.
   *
   * @param self this broker's disk, or null in a client
   * @param directory says where a disk is now
   */
  public ConnectionPool(
      Loop loop,
      Network network,
      Plane plane,
      @Nullable DiskId self,
      WatermarkExchange watermarks,
      Function<DiskId, Optional<Address>> directory) {
    Patience patience = self == null ? Patience.CLIENT : Patience.BROKER;
    this.shared =
        new PeerConnection.Shared(loop, network, plane, self, watermarks, patience, listeners);
    this.directory = directory;
  }

  /** Links for one that has no journal. */
  public ConnectionPool(
      Loop loop,
      Network network,
      Plane plane,
      @Nullable DiskId self,
      Function<DiskId, Optional<Address>> directory) {
    this(loop, network, plane, self, WatermarkExchange.NONE, directory);
  }

  public void listen(Listener listener) {
    listeners.add(listener);
  }

  /**
   * Makes one attempt. {@code done} always runs, and never from inside this call. If the link
   * fails, so does the call, with {@code UNAVAILABLE}: refused if it never left, and otherwise
   * unknown.
   */
  public <R> void call(DiskId peer, Request<R> request, Callback<R> done) {
    connection(peer).call(request, done);
  }

  /** The same, to whoever is at an address. */
  public <R> void call(Address address, Request<R> request, Callback<R> done) {
    byAddress
        .computeIfAbsent(address, unused -> open(null, () -> Optional.of(address)))
        .call(request, done);
  }

  /** Sends a notice, unless the link is down. If it is lost on the way, listeners hear of that. */
  public void tell(DiskId peer, Notice notice) {
    connection(peer).tell(notice);
  }

  /** Whether the link has failed and not come back. Asking keeps it trying to. */
  public boolean isDown(DiskId peer) {
    PeerConnection connection = byDisk.get(peer);
    return connection != null && connection.isDown();
  }

  /** Whether the link was last lost through silence, and not because its connection closed. */
  public boolean wentSilent(DiskId peer) {
    return connection(peer).wentSilent();
  }

  /** Fails the link on evidence from elsewhere. It dials again, as after any failure. */
  public void giveUp(DiskId peer) {
    connection(peer).giveUp();
  }

  /** Finds out quickly whether a peer that others have missed answers here, dialling if need be. */
  public void checkOn(DiskId peer) {
    connection(peer).accuse();
  }

  /** Keeps a link connected and checked for life, even when nothing is asked of it. */
  public void watch(DiskId peer) {
    connection(peer).addWatchers(1);
  }

  /** Undoes one {@link #watch}. */
  public void unwatch(DiskId peer) {
    connection(peer).addWatchers(-1);
  }

  /** The brokers that are watched, and not down. */
  public List<DiskId> watched() {
    List<DiskId> watched = new ArrayList<>();
    byDisk.forEach(
        (peer, connection) -> {
          if (connection.isWatched() && !connection.isDown()) {
            watched.add(peer);
          }
        });
    return watched;
  }

  /** Whether the link is up, and not {@link Listener#late}. */
  public boolean isPrompt(DiskId peer) {
    return connection(peer).isPrompt();
  }

  /** Spares a watched link its signs of life for a while, since another is watching the peer. */
  public void vouchFor(DiskId peer, Duration time) {
    PeerConnection connection = byDisk.get(peer);
    if (connection != null) {
      connection.vouchFor(time);
    }
  }

  /** Ends that, because the other finds the peer late. The link asks for itself. */
  public void doubt(DiskId peer) {
    PeerConnection connection = byDisk.get(peer);
    if (connection != null) {
      connection.doubt();
    }
  }

  /** Drops every connection, and fails the calls in flight and all later ones. */
  public void close() {
    closed = true;
    if (ticker != null) {
      ticker.cancel();
    }
    listeners.clear();
    all.forEach(PeerConnection::close);
  }

  /** Passes on that others have missed a peer, and says whether there is a link to check that. */
  boolean accuse(DiskId peer) {
    PeerConnection connection = byDisk.get(peer);
    if (connection != null) {
      connection.accuse();
    }
    return connection != null;
  }

  /** Only a broker may have another pass its requests on. */
  boolean mayRelayThrough(DiskId peer) {
    return shared.self() != null && !shared.self().equals(peer);
  }

  private PeerConnection connection(DiskId peer) {
    PeerConnection connection = byDisk.get(peer);
    if (connection == null) {
      connection = open(peer, () -> directory.apply(peer));
      byDisk.put(peer, connection);
    }
    return connection;
  }

  private PeerConnection open(@Nullable DiskId peer, Supplier<Optional<Address>> address) {
    PeerConnection connection = new PeerConnection(shared, peer, address);
    all = Stream.concat(all.stream(), Stream.of(connection)).toList();
    if (closed) {
      connection.close();
    } else if (ticker == null) {
      // Clients that kept in step would all dial a broker at the same moment.
      Duration tick = shared.patience().tick();
      ticker =
          shared.self() == null
              ? shared.loop().every(tick, this::tick)
              : shared.loop().everyAligned(tick, this::tick);
    }
    return connection;
  }

  private void tick() {
    boolean anyClosed = false;
    for (PeerConnection connection : all) {
      connection.tick();
      anyClosed |= connection.isClosed();
    }
    if (anyClosed) {
      byDisk.values().removeIf(PeerConnection::isClosed);
      byAddress.values().removeIf(PeerConnection::isClosed);
      all = all.stream().filter(connection -> !connection.isClosed()).toList();
    }
  }
}
