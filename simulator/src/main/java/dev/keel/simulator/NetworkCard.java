package dev.keel.simulator;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One machine's simulated network interface: its ports, its connections, and its paths to the
 * others.
 */
final class NetworkCard implements Network {
  static final long FIRST_RETRANSMISSION_NANOS = 200_000_000;
  static final int MAX_RETRANSMISSIONS = 4;

  final String name;
  private final Timeline timeline;
  private final Fabric fabric;
  private final Map<Integer, Map<Plane, Acceptor>> ports = new HashMap<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final Set<NetworkCard> cutFrom = new LinkedHashSet<>();
  private final Map<NetworkCard, Integer> largestFrameBytes = new LinkedHashMap<>();
  private final Map<NetworkCard, Latency> latencies = new LinkedHashMap<>();
  private final Map<NetworkCard, Double> losses = new LinkedHashMap<>();
  private final Map<NetworkCard, Long> bytesPerSecond = new LinkedHashMap<>();
  private boolean powered = true;
  private long framesSent;
  private long bytesSent;
  private long dials;

  NetworkCard(String name, Timeline timeline, Fabric fabric) {
    this.name = name;
    this.timeline = timeline;
    this.fabric = fabric;
  }

  @Override
  public void listen(Address address, Map<Plane, Acceptor> acceptors) {
    if (ports.putIfAbsent(address.port(), acceptors) != null) {
      throw new UncheckedIOException(
          "Cannot listen at " + address + ": the port is in use.", new BindException());
    }
  }

  @Override
  public Connection connect(Loop loop, Address address, Plane plane, Connection.Handler handler) {
    dials++;
    var near = new SimulatedConnection(timeline, fabric, this, fabric.find(address.host()));
    near.dial((SimulatedLoop) loop, handler, new Packet.Open(address.port(), plane));
    return near;
  }

  @Nullable Acceptor acceptorFor(Packet.Open open) {
    return ports.getOrDefault(open.port(), Map.of()).get(open.plane());
  }

  void add(SimulatedConnection connection) {
    connections.add(connection);
  }

  void remove(SimulatedConnection connection) {
    connections.remove(connection);
  }

  void closeAll() {
    ports.clear();
    List.copyOf(connections).forEach(SimulatedConnection::hangUp);
  }

  void powerOff() {
    powered = false;
    ports.clear();
    List.copyOf(connections).forEach(SimulatedConnection::vanish);
  }

  void powerOn() {
    if (!powered) {
      powered = true;
      fabric.retryStalled();
    }
  }

  void breakConnectionsTo(NetworkCard other) {
    connections.stream()
        .filter(connection -> connection.leadsTo(other))
        .toList()
        .forEach(SimulatedConnection::reset);
  }

  void cutFrom(NetworkCard other) {
    if (other != this) {
      cutFrom.add(other);
    }
  }

  void restorePath(NetworkCard other) {
    cutFrom.remove(other);
  }

  void heal() {
    cutFrom.clear();
    largestFrameBytes.clear();
  }

  void limitFrames(NetworkCard other, int bytes) {
    largestFrameBytes.put(other, bytes);
  }

  boolean drops(Packet packet, NetworkCard other) {
    return packet instanceof Packet.Frame(var sent)
        && sent.frame().length() > largestFrameBytes.getOrDefault(other, Integer.MAX_VALUE);
  }

  boolean reaches(NetworkCard other) {
    return other.powered && !cutFrom.contains(other);
  }

  void setLatency(NetworkCard other, Latency latency) {
    latencies.put(other, latency);
  }

  void restoreLatency(NetworkCard other) {
    latencies.remove(other);
  }

  void setLoss(NetworkCard other, double share) {
    losses.put(other, share);
  }

  void setSpeed(NetworkCard other, long speed) {
    bytesPerSecond.put(other, speed);
  }

  long nanosToSend(int bytes, NetworkCard other) {
    return bytes * 1_000_000_000L / bytesPerSecond.getOrDefault(other, Long.MAX_VALUE);
  }

  void clearDelays() {
    bytesPerSecond.clear();
    latencies.clear();
    losses.clear();
  }

  /** A packet that is lost is sent again, after twice as long each time. */
  long drawDelayNanos(NetworkCard other) {
    long nanos = latencies.getOrDefault(other, fabric.usualLatency()).drawNanos(timeline.random());
    double loss = losses.getOrDefault(other, 0.0);
    for (int i = 0;
        i < MAX_RETRANSMISSIONS && loss > 0 && timeline.random().nextDouble() < loss;
        i++) {
      nanos += FIRST_RETRANSMISSION_NANOS << i;
    }
    return nanos;
  }

  void countSent(Bytes frame) {
    framesSent++;
    bytesSent += frame.length();
  }

  long framesSent() {
    return framesSent;
  }

  long dials() {
    return dials;
  }

  long bytesSent() {
    return bytesSent;
  }

  long backlogBytes() {
    return connections.stream().mapToLong(SimulatedConnection::backlogBytes).sum();
  }

  int openConnections() {
    return connections.size();
  }
}
