package dev.keel.broker;

import dev.keel.broker.cluster.Identity;
import dev.keel.broker.cluster.Membership;
import dev.keel.broker.health.DataReport;
import dev.keel.broker.health.Vitals;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.Condition;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Disk;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.rpc.Caller;
import dev.keel.storage.Storage;
import dev.keel.storage.space.ReservedDisk;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Puts a broker together, on a real host or a simulated one. */
public final class BrokerNode {
  /** Something that belongs to one loop, and is made there when it is first needed. */
  private static final class OnLoop<T> {
    private final Supplier<T> maker;
    private @Nullable T made;

    OnLoop(Supplier<T> maker) {
      this.maker = maker;
    }

    T get() {
      if (made == null) {
        made = maker.get();
      }
      return made;
    }
  }

  private final Loop controlLoop;
  private final Loop dataLoop;
  private final OnLoop<ControlPlane> control;
  private final OnLoop<DataPlane> data;
  private final Vitals vitals;

  private BrokerNode(Host host, Disk disk, BrokerSettings settings, Consumer<String> mustStop) {
    controlLoop = host.newLoop("control");
    dataLoop = host.newLoop("data");
    Loop diskLoop = host.newLoop("identity");
    Identity identity = Identity.start(disk, settings.id(), controlLoop.random());
    Storage storage =
        Storage.open(host, disk, controlLoop, dataLoop, settings.storage(), units -> {});
    vitals = new Vitals(host.newLoop("vitals"), identity.disk(), this::declare);
    var addresses =
        new Membership.Addresses(settings.advertised(), settings.http(), settings.seeds());
    control =
        new OnLoop<>(
            () -> {
              var membership =
                  new Membership(
                      controlLoop,
                      host.network(),
                      diskLoop,
                      disk,
                      identity,
                      addresses,
                      wrong -> mustStop.accept(wrong.message()));
              membership.onChange(this::showDataPlane);
              membership.onChange(vitals::note);
              return new ControlPlane(
                  controlLoop,
                  host.network(),
                  identity.disk(),
                  membership,
                  storage.ledgers(),
                  settings.lostAfter());
            });
    data =
        new OnLoop<>(
            () ->
                new DataPlane(
                    dataLoop,
                    host.network(),
                    identity,
                    storage.segments(),
                    this::passToControlPlane));
  }

  /**
   * Recovers the disk and begins to listen. The broker then runs for as long as its host does.
   *
   * @param mustStop hears a plain sentence, should the broker find that it cannot go on
   */
  public static BrokerNode start(
      Host host, Disk disk, BrokerSettings settings, Consumer<String> mustStop) {
    Disk reserved =
        new ReservedDisk(disk, host.newLoop("reserve"), settings.storage().headroomBytes());
    BrokerNode node = new BrokerNode(host, reserved, settings, mustStop);
    host.network()
        .listen(
            settings.listen(),
            Map.of(
                Plane.CONTROL,
                    new Network.Acceptor(
                        node.controlLoop, connection -> node.control.get().accept(connection)),
                Plane.DATA,
                    new Network.Acceptor(
                        node.dataLoop, connection -> node.data.get().accept(connection))));
    node.controlLoop.execute(node.control::get);
    node.dataLoop.execute(() -> node.dataLoop.every(DataReport.PERIOD, node::reportOnData));
    return node;
  }

  /**
   * Has other brokers take over this one's segments and vnodes, while it goes on serving. Any
   * thread may call this.
   *
   * @param mayStop hears when ending the process would stall nobody, or when waiting is no use
   */
  public void handOver(Runnable mayStop) {
    vitals.handOver(mayStop);
  }

  private void declare(Condition condition) {
    controlLoop.execute(() -> control.get().declare(condition));
  }

  private void reportOnData() {
    vitals.note(data.get().report());
  }

  private void showDataPlane(ClusterView view) {
    dataLoop.execute(() -> data.get().update(view));
  }

  /** A client has one connection, which the data loop owns. Its other requests cross over here. */
  private <R> void passToControlPlane(Caller caller, Request<R> request, Callback<R> done) {
    Consumer<Notice> reply = notice -> dataLoop.execute(() -> caller.tell(notice));
    Callback<R> answer = result -> dataLoop.execute(() -> done.complete(result));
    controlLoop.execute(() -> control.get().admit(caller, request, reply, answer));
  }
}
