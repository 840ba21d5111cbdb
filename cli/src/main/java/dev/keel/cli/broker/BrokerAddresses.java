package dev.keel.cli.broker;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.CommandException;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where a broker listens, and where it tells others to find it. */
record BrokerAddresses(Address listen, Address advertised, Address http, Address advertisedHttp) {
  /** Works out the addresses that were not given. */
  static BrokerAddresses of(
      Address listen, @Nullable Address advertise, @Nullable Address http, List<Address> seeds) {
    ArgumentConverters.require(
        http != null || listen.port() < 65_535, "No port follows 65535: give --http.");
    Address web = http != null ? http : new Address(listen.host(), listen.port() + 1);
    ArgumentConverters.require(!web.equals(listen), "Give --http another port than --listen.");
    Address advertised =
        advertise != null
            ? advertise
            : new Address(isWildcard(listen) ? hostFacing(seeds) : listen.host(), listen.port());
    ArgumentConverters.require(
        !isWildcard(advertised), "Give --advertise a host that others can reach.");
    boolean alongside = isWildcard(web) || web.host().equals(listen.host());
    return new BrokerAddresses(
        listen, advertised, web, alongside ? new Address(advertised.host(), web.port()) : web);
  }

  /** Where others reach a further listener of this broker. */
  Address advertisedFor(Address listener) {
    boolean alongside = isWildcard(listener) || listener.host().equals(listen.host());
    return alongside ? new Address(advertised.host(), listener.port()) : listener;
  }

  /** How this process reaches its own broker. */
  Address local() {
    return isWildcard(listen)
        ? new Address(InetAddress.getLoopbackAddress().getHostAddress(), listen.port())
        : listen;
  }

  private static boolean isWildcard(Address address) {
    return address.host().matches("[0.:]+");
  }

  /** The address by which this machine reaches the seeds; loopback only if they are all here. */
  private static String hostFacing(List<Address> seeds) {
    return seeds.stream()
        .flatMap(seed -> routeTo(seed).stream())
        .min(Comparator.comparing(InetAddress::isLoopbackAddress))
        .map(InetAddress::getHostAddress)
        .orElseThrow(
            () ->
                new CommandException(
                    "No seed can be reached, so this broker's address is in doubt: give --advertise."));
  }

  /** Connecting a datagram socket chooses a route, and sends nothing. */
  private static Optional<InetAddress> routeTo(Address seed) {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(seed.host(), seed.port()));
      return Optional.of(socket.getLocalAddress()).filter(local -> !local.isAnyLocalAddress());
    } catch (IOException | UncheckedIOException unreachable) {
      return Optional.empty();
    }
  }
}
