package dev.keel.broker.cluster;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.identity.DataDirectory;
import dev.keel.broker.identity.Identity;
import dev.keel.broker.identity.Witness;
import dev.keel.broker.raft.Leadership;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.Condition;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Gossip;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Presence;
import dev.keel.protocol.cluster.Rumor;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.rpc.Caller;
import dev.keel.runtime.rpc.Server;
import dev.keel.runtime.rpc.Service;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A broker that is nothing but its membership, on a machine of its own. */
final class Node {
  final Machine machine;
  final List<Failure> complaints = new ArrayList<>();
  final List<String> oldDisks = new ArrayList<>();
  final List<ClusterView> announced = new ArrayList<>();
  private final World world;
  private final BrokerId id;
  private Address address;
  private @Nullable Running running;

  record Running(Identity identity, Loop loop, Membership membership) {}

  Node(World world, String host, String id) {
    this.world = world;
    this.machine = world.addMachine(host);
    this.id = new BrokerId(id);
    this.address = new Address(host, 7400);
  }

  Node start(Node... seeds) {
    Host host = machine.start();
    Loop loop = host.newLoop("control");
    DataDirectory directory = DataDirectory.claim(machine.disk(), id, world.random());
    directory.begin(0, world.random());
    Identity identity = directory.identity();
    Loop diskLoop = host.newLoop("disk");
    var talker = new Witness.Talker(loop, () -> 0);
    var witness = new Witness(identity, machine.disk(), diskLoop, talker, talker);
    var addresses =
        new Membership.Addresses(address, http(), Stream.of(seeds).map(Node::address).toList());
    var membership =
        new Membership(
            loop,
            host.network(),
            new Membership.Home(identity, machine.disk(), diskLoop, witness),
            addresses,
            new MajorityProof(),
            complaints::add,
            oldDisks::add);
    membership.onChange(announced::add);
    var server = new Server(loop, identity.disk(), witness.controlMarks(), serviceOf(membership));
    host.network()
        .listen(address, Map.of(Plane.CONTROL, new Network.Acceptor(loop, server::accept)));
    running = new Running(identity, loop, membership);
    return this;
  }

  private static Service serviceOf(Membership membership) {
    return new Service() {
      @Override
      public <R> void handle(Caller caller, Request<R> request, Callback<R> done) {
        membership.handle((ClusterRequest<R>) request, done);
      }
    };
  }

  Running running() {
    return requireNonNull(running);
  }

  Address address() {
    return address;
  }

  Address http() {
    return new Address(address.host(), address.port() + 1);
  }

  void moveToPort(int port) {
    address = new Address(address.host(), port);
  }

  DiskId disk() {
    return running().identity().disk();
  }

  Broker broker() {
    return new Broker(id, disk(), address);
  }

  boolean isFormed() {
    return running().membership().view() != null;
  }

  ClusterView view() {
    return requireNonNull(running().membership().view());
  }

  /** Whether this broker holds the present boot of another to be up. */
  boolean sees(Node other) {
    Boot boot = other.running().identity().boot();
    return isFormed()
        && new Presence(other.disk(), boot, other.address, true, other.http(), Condition.FINE)
            .equals(view().presence().get(other.disk()));
  }

  /** It rises whenever this broker has had to refute a suspicion. */
  long incarnation() {
    var stranger =
        new Rumor(broker(), new Boot(0), null, 0, Rumor.Health.ALIVE, false, Condition.FINE);
    var hello = new ClusterRequest.Exchange(new Gossip(null, 0, stranger, List.of(), List.of()));
    return ((Result.Ok<Gossip>) ask(hello)).value().sender().incarnation();
  }

  /** Begins a request. The list gets its result. */
  <R> List<Result<R>> send(ClusterRequest<R> request) {
    List<Result<R>> results = new ArrayList<>();
    running().loop().execute(() -> running().membership().handle(request, results::add));
    return results;
  }

  <R> Result<R> ask(ClusterRequest<R> request) {
    List<Result<R>> results = send(request);
    world.runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  /** Leads a root group of one replica: what is replicated is not at issue in these stories. */
  void leadRoot() {
    Membership membership = running().membership();
    Loop loop = running().loop();
    var term = new Term(1);
    var state = membership.newRootState();
    var leadership =
        new Leadership<RootCommand, ClusterMap>() {
          @Override
          public Term term() {
            return term;
          }

          @Override
          public void propose(RootCommand command, Callback<ClusterMap> done) {
            loop.execute(() -> done.complete(state.apply(command, term)));
          }

          @Override
          public void confirm(Callback<Term> done) {
            loop.execute(() -> done.ok(term));
          }
        };
    loop.execute(
        () -> {
          membership.rootListener().leaderIs(new LeaderHint(VnodeId.ROOT, term, disk()));
          membership.rootListener().lead(leadership);
        });
  }
}
