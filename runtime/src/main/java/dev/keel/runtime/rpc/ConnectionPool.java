package dev.keel.runtime.rpc;

import dev.keel.common.Bytes;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.Timer;
import dev.keel.runtime.liveness.ConnectionTimeouts;
import dev.keel.runtime.liveness.MtuProbe;
import dev.keel.runtime.liveness.PoolSlowness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One loop's connections to one plane of other brokers: one each, made when first needed and closed
 * when idle. A broker is named by its disk, so that no other can answer for it; or by an address,
 * when it is not yet known who is there.
 */
public final class ConnectionPool {
  /** However many peers are down, a pool dials again at a bounded rate. */
  private static final int REDIALS_PER_TICK = 4;

  /** A larger pool would have each report on a broker sent to every other. */
  private static final int MOST_TO_SUBSCRIBE_FOR_ALL = 24;

  /** Hears of the brokers that were called by their disks. */
  public interface Listener {
    /** The connection is up, for the first time or again. */
    default void up(DiskId peer) {}

    /**
     * The connection broke or went silent. Its calls fail next, and so do later ones until it is
     * up.
     */
    default void down(DiskId peer) {}

    /**
     * A connection that is up has been silent for over half of its timeout, or has been heard
     * again.
     */
    default void responsive(DiskId peer, boolean responsive) {}

    default void hear(DiskId peer, Notice notice) {}

    /**
     * The cluster has been restored, or has a new id, so its terms and epochs may have gone back.
     */
    default void restored() {}

    /** A broker has told its lineage. It may have been called by its address. */
    default void met(ClusterLineage lineage) {}
  }

  private record Entry(PeerConnection connection, @Nullable WatcherSubscription subscription) {}

  private final PeerConnection.Shared shared;
  private final PeerDirectory directory;
  private final Map<DiskId, PeerConnection> byDisk = new HashMap<>();
  private final Map<Address, PeerConnection> byAddress = new HashMap<>();
  private final List<Listener> listeners = new ArrayList<>();

  /** Walked by index, because what a connection reports may make others. */
  private final List<Entry> all = new ArrayList<>();

  private @Nullable PeerConnection lastDialledWatcher;
  private int lastRedialled;
  private @Nullable Timer ticker;
  private boolean closed;

  /** A client's pool, which presents {@code secret} on each connection. */
  public static ConnectionPool ofClient(
      Loop loop, Network network, @Nullable AccessSecret secret, PeerDirectory directory) {
    return new ConnectionPool(
        loop, network, Plane.CLIENTS, null, secret, WatermarkExchange.NONE, directory);
  }

  /**
   * Any thread may make a pool, but only {@code loop} may use it.
   *
   * @param self this broker's disk, or null in a client
   * @param secret presented on each connection
   */
  public ConnectionPool(
      Loop loop,
      Network network,
      Plane plane,
      @Nullable DiskId self,
      @Nullable AccessSecret secret,
      WatermarkExchange watermarks,
      PeerDirectory directory) {
    ConnectionTimeouts timeouts =
        self == null ? ConnectionTimeouts.CLIENT : ConnectionTimeouts.BROKER;
    var slowness = new PoolSlowness();
    this.shared =
        new PeerConnection.Shared(
            loop,
            new Dialer(loop, network, plane, slowness),
            self,
            secret,
            watermarks,
            timeouts,
            slowness,
            new SeenBoots(),
            directory,
            listeners);
    this.directory = directory;
    listen(
        new Listener() {
          @Override
          public void down(DiskId peer) {
            endSubscriptionsAt(connection(peer));
          }

          @Override
          public void restored() {
            List.copyOf(all).forEach(entry -> entry.connection().failIfOfAnotherCluster());
          }

          @Override
          public void hear(DiskId watcher, Notice notice) {
            if (notice instanceof Notice.PeerStatus(DiskId peer, boolean responsive)
                && byDisk.containsKey(peer)) {
              connection(peer).watcherReports(responsive);
            }
          }
        });
  }

  /** A pool for a process that has no journal. */
  public ConnectionPool(
      Loop loop, Network network, Plane plane, @Nullable DiskId self, PeerDirectory directory) {
    this(loop, network, plane, self, null, WatermarkExchange.NONE, directory);
  }

  /** For a gateway: later dials go through a third broker where the host's own link is cut. */
  public void tunnelWith(HostBroker host) {
    shared.dialer().tunnelWith(host);
  }

  public void listen(Listener listener) {
    listeners.add(listener);
  }

  /**
   * Makes one attempt. {@code done} always runs, and never from inside this call. If the connection
   * fails, so does the call, with {@code UNAVAILABLE}: refused if it never left, and otherwise
   * unknown.
   */
  public <R> void call(DiskId peer, Request<R> request, Callback<R> done) {
    connection(peer).call(request, done);
  }

  /** The same, to whoever is at an address. */
  public <R> void call(Address address, Request<R> request, Callback<R> done) {
    PeerConnection connection = byAddress.get(address);
    if (connection == null) {
      connection = new PeerConnection(shared, null, () -> Optional.of(address));
      byAddress.put(address, connection);
      add(new Entry(connection, null));
    }
    connection.call(request, done);
  }

  /**
   * Sends a notice, unless the connection is down. If it is lost on the way, listeners hear of
   * that.
   */
  public void tell(DiskId peer, Notice notice) {
    connection(peer).tell(notice);
  }

  /** Stops dialling an address, and refuses the calls that were waiting for that. */
  public void abandonDial(Address address) {
    PeerConnection connection = byAddress.get(address);
    if (connection != null && !connection.isUp()) {
      byAddress.remove(address);
      connection.close();
    }
  }

  /** Whether the address has answered a dial, or may yet: it has not refused the last one. */
  public boolean mayAnswer(Address address) {
    PeerConnection connection = byAddress.get(address);
    return connection != null && connection.hasSocket();
  }

  /** Why calls to the address fail, if its broker shares no protocol version with this build. */
  public Optional<Failure> versionMismatchAt(Address address) {
    return Optional.ofNullable(byAddress.get(address)).flatMap(PeerConnection::versionMismatch);
  }

  /** The padding for a probe of that address, which {@link MtuProbe} rations. */
  public Bytes padProbe(Address address) {
    PeerConnection connection = byAddress.get(address);
    return connection == null ? MtuProbe.PADDING : connection.padProbe();
  }

  public boolean isUp(DiskId peer) {
    PeerConnection connection = byDisk.get(peer);
    return connection != null && connection.isUp();
  }

  /** Whether the connection has failed and not come back. Asking keeps it trying to. */
  public boolean isDown(DiskId peer) {
    PeerConnection connection = byDisk.get(peer);
    return connection != null && connection.isDown();
  }

  /** How often the timeouts are doubled just now, because many peers answer late. */
  public int timeoutDoublings() {
    return shared.slowness().doublings();
  }

  /**
   * For a pool that is mostly idle: its timeouts double with those of a busier one on the same
   * loop.
   */
  public void followTimeoutsOf(ConnectionPool busier) {
    shared.slowness().follow(busier.shared.slowness());
  }

  /** Whether the connection was last lost through silence, and not because its socket closed. */
  public boolean wentSilent(DiskId peer) {
    return connection(peer).wentSilent();
  }

  /**
   * Whether the peer has closed the socket or refused a dial, which a paused process never does.
   */
  public boolean isClosedByPeer(DiskId peer) {
    return connection(peer).isClosedByPeer();
  }

  /** Fails the connection on evidence from elsewhere. It dials again, as after any failure. */
  public void giveUp(DiskId peer) {
    connection(peer).giveUp();
  }

  /**
   * The directory has learnt a peer's address, so a connection that was waiting for it dials now.
   */
  public void addressFound(DiskId peer) {
    PeerConnection connection = byDisk.get(peer);
    if (connection != null && connection.isDueToDial()) {
      connection.dial();
    }
  }

  /** The peer has been heard on a connection of its own, so one that is down dials again soon. */
  public void heardFrom(DiskId peer) {
    PeerConnection connection = byDisk.get(peer);
    if (connection != null) {
      connection.hurryIfDown();
    }
  }

  /** Keeps a connection open, and detects the peer's failure even when nothing is asked of it. */
  public void watch(DiskId peer) {
    connection(peer).addWatches(1);
  }

  /** Another process has given the peer up, so a watcher is asked before any call is slow. */
  public void doubt(DiskId peer) {
    PeerConnection connection = byDisk.get(peer);
    if (connection != null) {
      connection.doubt();
    }
  }

  /** Undoes one {@link #watch}. */
  public void unwatch(DiskId peer) {
    connection(peer).addWatches(-1);
  }

  /** Closes every connection, and fails the calls in flight and all later ones. */
  public void close() {
    closed = true;
    if (ticker != null) {
      ticker.cancel();
    }
    listeners.clear();
    List.copyOf(all).forEach(entry -> entry.connection().close());
  }

  /** Only a broker may have another pass its requests on. */
  boolean mayRelayThrough(DiskId peer) {
    return shared.self() != null && !shared.self().equals(peer);
  }

  /**
   * A third broker to pass a call on, if gossip holds the peer to be up while the connection to it
   * is down. It is drawn at random, so a caller that retries finds a way round the cut if any has
   * one.
   */
  @Nullable DiskId forwarderTo(DiskId peer, ClusterView view) {
    if (!isDown(peer) || !view.isUp(peer)) {
      return null;
    }
    List<DiskId> others =
        view.map().roster().stream()
            .map(Broker::disk)
            .filter(disk -> mayRelayThrough(disk) && view.isUp(disk) && !isDown(disk))
            .toList();
    return others.isEmpty() ? null : others.get(shared.loop().random().nextInt(others.size()));
  }

  /** Whether even a connection that needs no reports just now should subscribe to them. */
  boolean subscribesForAll() {
    return all.size() <= MOST_TO_SUBSCRIBE_FOR_ALL;
  }

  /** Watchers are dialled one at a time, so the slower the cluster, the fewer. */
  boolean mayDialWatcher() {
    return lastDialledWatcher == null || !lastDialledWatcher.isConnecting();
  }

  PeerConnection connectionToWatcher(DiskId watcher) {
    PeerConnection connection = connection(watcher);
    if (connection.isConnecting()) {
      lastDialledWatcher = connection;
    }
    return connection;
  }

  private PeerConnection connection(DiskId peer) {
    PeerConnection connection = byDisk.get(peer);
    if (connection == null) {
      connection = new PeerConnection(shared, peer, () -> directory.addressOf(peer));
      byDisk.put(peer, connection);
      add(new Entry(connection, new WatcherSubscription(this, directory, peer, connection)));
    }
    return connection;
  }

  private void add(Entry entry) {
    all.add(entry);
    if (closed) {
      entry.connection().close();
    } else if (ticker == null) {
      // Clients that kept in step would all dial a broker at the same moment.
      Duration tick = shared.timeouts().tick();
      ticker =
          shared.self() == null
              ? shared.loop().every(tick, this::tick)
              : shared.loop().everyAligned(tick, this::tick);
    }
  }

  private void tick() {
    boolean anyClosed = false;
    for (int i = 0, count = all.size(); i < count && !closed; i++) {
      Entry entry = all.get(i);
      entry.connection().tick();
      if (entry.connection().isClosed()) {
        anyClosed = true;
        endSubscriptionsAt(entry.connection());
        byDisk.values().remove(entry.connection());
        byAddress.values().remove(entry.connection());
      } else if (entry.subscription() != null) {
        entry.subscription().tick();
      }
    }
    shared.slowness().endCount();
    if (anyClosed) {
      all.removeIf(entry -> entry.connection().isClosed());
    }
    redial();
  }

  /** Goes on from where it last stopped, so that every connection has its turn. */
  private void redial() {
    int dials = 0;
    for (int left = all.size(); left > 0 && dials < REDIALS_PER_TICK; left--) {
      lastRedialled = (lastRedialled + 1) % all.size();
      PeerConnection connection = all.get(lastRedialled).connection();
      if (connection.isDueToDial()) {
        connection.dial();
        dials++;
      }
    }
  }

  private void endSubscriptionsAt(PeerConnection watcher) {
    for (Entry entry : all) {
      if (entry.subscription() != null) {
        entry.subscription().endIfAt(watcher);
      }
    }
  }
}
