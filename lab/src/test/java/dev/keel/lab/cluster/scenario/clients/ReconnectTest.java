package dev.keel.lab.cluster.scenario.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Host;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A connection that is down keeps dialling until it is up. */
class ReconnectTest {
  private static final Address ADDRESS = new Address("server", 7400);
  private static final DiskId DISK = new DiskId(1);

  private final World world = new World(1);
  private final Machine server = world.addMachine(ADDRESS.host());
  private final Host client = world.addMachine("client").start();
  private final List<String> news = new ArrayList<>();
  private Optional<Address> address = Optional.of(ADDRESS);
  private final ConnectionPool connections =
      new ConnectionPool(
          client.newLoop("client"), client.network(), Plane.DATA, null, disk -> address);

  @BeforeEach
  void listen() {
    connections.listen(
        new ConnectionPool.Listener() {
          @Override
          public void up(DiskId peer) {
            news.add("up");
          }

          @Override
          public void down(DiskId peer) {
            news.add("down");
          }
        });
  }

  @Test
  void aPeerThatLosesPowerJustBeforeItsWelcomeIsDialledAgain() {
    greetWith(new Frame.Flushed(new FlushWatermark(DISK, new Boot(1), 1)));
    connections.tell(DISK, new Notice.Cancel(1));
    world.runFor(Duration.ofMillis(10));

    server.cutPower();
    greetWith(new Frame.Welcome());
    world.runFor(Duration.ofSeconds(2));

    assertThat(news).containsExactly("down", "up");
  }

  @Test
  void aPeerIsDialledAsSoonAsItsAddressIsKnown() {
    greetWith(new Frame.Welcome());
    address = Optional.empty();
    connections.tell(DISK, new Notice.Cancel(1));
    world.runFor(Duration.ofMillis(10));

    address = Optional.of(ADDRESS);
    world.runFor(Duration.ofMillis(200));

    assertThat(news).containsExactly("up");
  }

  @Test
  void aPeerThatWasOncePausedIsGivenUpAsQuicklyAsEverAFewSecondsLater() {
    greetWith(new Frame.Welcome());
    connections.watch(DISK);
    world.runFor(Duration.ofSeconds(1));
    server.pause();
    world.runFor(Duration.ofSeconds(2));
    server.resume();
    world.runFor(Duration.ofSeconds(5));
    assertThat(news).containsExactly("up", "down", "up");

    server.cutPower();
    world.runFor(Duration.ofSeconds(1));

    assertThat(news).containsExactly("up", "down", "up", "down");
  }

  /** Starts a server that says one thing on each connection, and then only echoes pings. */
  private void greetWith(Frame frame) {
    Host host = server.start();
    Function<Connection, Connection.Handler> greet =
        connection -> {
          connection.send(Frame.CODEC.encode(frame));
          return new Connection.Handler() {
            @Override
            public void onFrame(Bytes heard) {
              if (Frame.CODEC.decode(heard) instanceof Frame.Ping) {
                connection.send(heard);
              }
            }

            @Override
            public void onClosed() {}
          };
        };
    host.network()
        .listen(ADDRESS, Map.of(Plane.DATA, new Network.Acceptor(host.newLoop("server"), greet)));
  }
}
