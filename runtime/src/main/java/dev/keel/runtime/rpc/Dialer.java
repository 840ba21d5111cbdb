package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.liveness.PoolSlowness;
import org.jspecify.annotations.Nullable;

/** Opens the sockets of one {@link ConnectionPool}. */
final class Dialer {
  private final Loop loop;
  private final Network network;
  private final Plane plane;
  private final PoolSlowness slowness;
  private @Nullable HostBroker host;

  Dialer(Loop loop, Network network, Plane plane, PoolSlowness slowness) {
    this.loop = loop;
    this.network = network;
    this.plane = plane;
    this.slowness = slowness;
  }

  void tunnelWith(HostBroker host) {
    this.host = host;
  }

  /** Sends the hello. Nothing else may be sent until that is answered. */
  Connection dial(Address address, Frame.Hello hello, Connection.Handler handler) {
    return host == null || hello.to() == null || address.equals(host.address())
        ? open(address, hello, handler)
        : new GatewayConnection(loop, this, host, address, hello, handler);
  }

  Connection open(Address address, Frame first, Connection.Handler handler) {
    Connection socket = network.connect(loop, address, plane, handler);
    socket.send(Frame.CODEC.encode(first));
    return socket;
  }

  int timeoutDoublings() {
    return slowness.doublings();
  }
}
