package dev.keel.broker.cluster;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.access.AccessListStore;
import dev.keel.broker.cluster.map.RootCommand;
import dev.keel.broker.identity.DataDirectory;
import dev.keel.broker.identity.DiskIdentity;
import dev.keel.broker.identity.GivenUpDisks;
import dev.keel.broker.identity.LocalDisk;
import dev.keel.broker.identity.LocalTenure;
import dev.keel.broker.identity.ProofStore;
import dev.keel.broker.identity.WatermarkTracker;
import dev.keel.broker.liveness.MajorityProof;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.GossipMessage;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.rpc.RpcHandler;
import dev.keel.runtime.rpc.RpcServer;
import dev.keel.runtime.rpc.ServerConnection;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.journal.FlushProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A broker that is nothing but its membership, on a machine of its own. */
final class MembershipNode {
  private static final FlushProgress NO_JOURNAL =
      new FlushProgress() {
        @Override
        public void watch(LongConsumer flushed, Runnable begun) {
          flushed.accept(0);
          begun.run();
        }

        @Override
        public void stop(Runnable stopped) {
          stopped.run();
        }
      };

  final Machine machine;
  final List<Failure> complaints = new ArrayList<>();

  final List<ClusterView> announced = new ArrayList<>();
  private final World world;
  private final BrokerId id;
  private Address address;
  private @Nullable Running running;

  record Running(DiskIdentity identity, Loop loop, Membership membership) {}

  MembershipNode(World world, String host, String id) {
    this.world = world;
    this.machine = world.addMachine(host);
    this.id = new BrokerId(id);
    this.address = new Address(host, 7400);
  }

  MembershipNode start(MembershipNode... seeds) {
    Host host = machine.start();
    Loop loop = host.newLoop("control");
    DataDirectory directory = DataDirectory.claim(machine.disk(), id, world.random());
    directory.begin(0, world.random());
    DiskIdentity identity = directory.identity();
    Loop diskLoop = host.newLoop("disk");
    var talker = new WatermarkTracker.LoopProgress(loop, () -> 0);
    var tenure =
        new LocalTenure(
            identity,
            machine.disk(),
            new ProofStore(machine.runDirectory()),
            NO_JOURNAL,
            loop,
            diskLoop);
    var watermarkTracker = new WatermarkTracker(identity, machine.disk(), diskLoop, talker, talker);
    var addresses =
        new Membership.Addresses(
            address, http(), Stream.of(seeds).map(MembershipNode::address).toList(), null, null);
    var membership =
        new Membership(
            loop,
            host.network(),
            new LocalDisk(
                identity,
                machine.disk(),
                machine.runDirectory(),
                diskLoop,
                watermarkTracker,
                tenure,
                new GivenUpDisks(machine.disk(), loop, diskLoop)),
            addresses,
            VersionRange.FEATURE_LEVELS,
            new AccessListStore(Authenticator.disabled(), loop, machine.disk(), diskLoop),
            new MajorityProof(),
            complaints::add,
            machine::kill);
    membership.onChange(announced::add);
    var server =
        new RpcServer(
            loop, identity.disk(), watermarkTracker.controlWatermarks(), serviceOf(membership));
    host.network()
        .listen(address, Map.of(Plane.CONTROL, new Network.Acceptor(loop, server::accept)));
    running = new Running(identity, loop, membership);
    return this;
  }

  private static RpcHandler serviceOf(Membership membership) {
    return new RpcHandler() {
      @Override
      public <R> void handle(ServerConnection caller, Request<R> request, Callback<R> done) {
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
  boolean sees(MembershipNode other) {
    Boot boot = other.running().identity().boot();
    BrokerLiveness seen = isFormed() ? view().liveness().get(other.disk()) : null;
    return seen != null
        && new BrokerLiveness(
                other.disk(),
                boot,
                other.address,
                true,
                other.http(),
                BrokerCondition.HEALTHY,
                false,
                seen.tenure())
            .equals(seen);
  }

  /** It rises whenever this broker has had to refute a suspicion. */
  long incarnation() {
    var stranger =
        new MemberState(
            broker(),
            new Boot(0),
            null,
            0,
            MemberState.Health.ALIVE,
            false,
            BrokerCondition.HEALTHY,
            Tenure.FIRST);
    var hello =
        new ClusterRequest.Exchange(
            new GossipMessage(
                null,
                0,
                stranger,
                List.of(),
                List.of(),
                null,
                null,
                true,
                Bytes.EMPTY,
                0,
                List.of()));
    return ((Result.Ok<GossipMessage>) ask(hello)).value().sender().incarnation();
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
          public void readIndex(Callback<Term> done) {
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
