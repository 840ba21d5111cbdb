package dev.keel.lab.cluster.chaos;

import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A network that maps each broker address to another before it connects. */
record RemappedNetwork(Network network, UnaryOperator<Address> door) implements Network {
  @Override
  public void listen(Address address, Map<Plane, Acceptor> acceptors) {
    network.listen(address, acceptors);
  }

  @Override
  public Connection connect(Loop loop, Address address, Plane plane, Connection.Handler handler) {
    return network.connect(loop, door.apply(address), plane, handler);
  }
}
