package dev.keel.lab.cluster.harness;

import dev.keel.client.ClientOptions;
import dev.keel.client.Page;
import dev.keel.client.Producer;
import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.Zone;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.VnodeStatus;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An initialized, serving cluster on the simulator, with the operations that scenario tests use.
 */
public final class SimCluster {
  private static final int VNODES = 4;
  private static final int SEEDS = 5;

  private final World world;
  private final List<SimBroker> brokers = new ArrayList<>();
  private final List<Address> seeds = new ArrayList<>();
  private final StorageSettings storage;

  private final @Nullable AccessSecret bootstrapToken;
  private final int founders;
  private final int zones;
  private InternalClient operator;
  private int clients;
  private boolean acceptsPossibleGaps;

  /** Three brokers, whose storage is so small that every story rolls journals and sorts files. */
  public SimCluster(long seed) {
    this(seed, 3, StorageSettings.TINY);
  }

  public SimCluster(long seed, int brokerCount, StorageSettings storage) {
    this(new World(seed), brokerCount, VNODES, storage);
  }

  public SimCluster(World world, int brokerCount, int vnodes, StorageSettings storage) {
    this(world, brokerCount, brokerCount, 0, vnodes, storage);
  }

  /**
   * Only the first {@code seedCount} brokers are seeds, as in a cluster too large to list. Brokers
   * take the {@code zones} in turn, and have none if that is 0.
   */
  public SimCluster(
      World world, int brokerCount, int seedCount, int zones, int vnodes, StorageSettings storage) {
    this(world, brokerCount, seedCount, zones, vnodes, storage, null);
  }

  /**
   * A cluster that checks access tokens. Its clients have the bootstrap token, unless given
   * another.
   */
  public static SimCluster withAccessTokens(long seed, int brokerCount) {
    World world = new World(seed);
    return new SimCluster(
        world,
        brokerCount,
        Math.min(brokerCount, SEEDS),
        0,
        VNODES,
        StorageSettings.TINY,
        AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, world.random()));
  }

  /** With a {@code bootstrapToken}, the brokers check access tokens. */
  public SimCluster(
      World world,
      int brokerCount,
      int seedCount,
      int zones,
      int vnodes,
      StorageSettings storage,
      @Nullable AccessSecret bootstrapToken) {
    this.bootstrapToken = bootstrapToken;
    this.zones = zones;
    this.founders = brokerCount;
    this.world = world;
    this.storage = storage;
    for (int i = 0; i < seedCount; i++) {
      seeds.add(SimBroker.addressOf("broker-" + i));
    }
    for (int i = 0; i < brokerCount; i++) {
      addMachine(nextZone());
    }
    brokers.forEach(SimBroker::start);
    operator = newClient().keel();
    runFor(Duration.ofSeconds(seedCount == brokerCount ? 2 : 10));
    await(admin().initCluster(brokerCount, vnodes, ClusterMap.DEFAULT_MAX_RECORD_BYTES));
    awaitStatus(ClusterStatus::isServing);
  }

  public World world() {
    return world;
  }

  public @Nullable AccessSecret bootstrapToken() {
    return bootstrapToken;
  }

  public StorageSettings storage() {
    return storage;
  }

  public List<Address> seeds() {
    return List.copyOf(seeds);
  }

  public List<SimBroker> brokers() {
    return List.copyOf(brokers);
  }

  /** Starts one more broker, on an empty disk. It joins by itself. */
  public SimBroker addBroker() {
    return addBroker(nextZone());
  }

  public SimBroker addBroker(@Nullable Zone zone) {
    SimBroker broker = addMachine(zone);
    broker.start();
    return broker;
  }

  /** Makes the first of these a seed, unless one is already, as an operator would have to. */
  public void keepASeedAmong(List<SimBroker> running) {
    List<Address> addresses =
        running.stream().map(broker -> SimBroker.addressOf(broker.toString())).toList();
    if (addresses.stream().noneMatch(seeds::contains)) {
      seeds.add(addresses.getFirst());
    }
  }

  public boolean isNewcomer(SimBroker broker) {
    return brokers.indexOf(broker) >= founders;
  }

  /** The brokers that share this one's zone, or it alone if it has none. */
  public List<SimBroker> zoneOf(SimBroker broker) {
    return brokers.stream()
        .filter(
            other ->
                other.equals(broker)
                    || (other.zone() != null && other.zone().equals(broker.zone())))
        .toList();
  }

  private @Nullable Zone nextZone() {
    return zones == 0 ? null : new Zone("zone-" + brokers.size() % zones);
  }

  private SimBroker addMachine(@Nullable Zone zone) {
    brokers.add(
        new SimBroker(
            world,
            "broker-" + brokers.size(),
            zone,
            seeds,
            storage,
            Stream.ofNullable(bootstrapToken).toList()));
    return brokers.getLast();
  }

  /** A client that no fault is aimed at. */
  public InternalClient client() {
    return operator;
  }

  /** Replaces that client, which keeps to the cluster id that it has seen. */
  public void connectAfresh() {
    operator = newClient().keel();
  }

  public ClusterAdmin admin() {
    return operator.clusterAdmin();
  }

  public SimClient newClient() {
    return newClient(seeds);
  }

  public SimClient newClient(List<Address> seeds) {
    return newClient(seeds, bootstrapToken == null ? null : bootstrapToken.reveal());
  }

  public SimClient newClient(List<Address> seeds, @Nullable String accessToken) {
    ClientOptions options =
        accessToken == null
            ? ClientOptions.DEFAULT
            : ClientOptions.DEFAULT.withAccessToken(accessToken);
    Machine machine = world.addMachine("client-" + clients++);
    Host host = machine.start();
    Loop loop = host.newLoop("client");
    return new SimClient(
        machine, loop, host.network(), InternalClient.on(loop, host.network(), seeds, options));
  }

  public void runFor(Duration duration) {
    world.runFor(duration);
  }

  public void runUntil(BooleanSupplier condition) {
    world.runUntil(condition, Duration.ofMinutes(2));
  }

  /** Runs until the future completes, and gives its value or throws its {@link KeelException}. */
  public <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone);
    if (future.isCompletedExceptionally()
        && future.exceptionNow() instanceof KeelException failed) {
      throw Failure.of(failed).toException();
    }
    return future.join();
  }

  /** Runs until the future fails, and says why it did. */
  public Failure awaitFailure(CompletableFuture<?> future) {
    try {
      throw new AssertionError("Expected a failure, but got " + await(future));
    } catch (KeelException e) {
      return Failure.of(e);
    }
  }

  /** Asks again and again, until the answer passes a test. */
  public <T> T awaitAnswer(Supplier<CompletableFuture<T>> question, Predicate<T> test) {
    return awaitAnswer(question, test, Duration.ofMinutes(5));
  }

  private <T> T awaitAnswer(
      Supplier<CompletableFuture<T>> question, Predicate<T> test, Duration limit) {
    Duration deadline = world.now().plus(limit);
    while (true) {
      CompletableFuture<T> answer = question.get();
      runUntil(answer::isDone);
      if (!answer.isCompletedExceptionally() && test.test(answer.join())) {
        return answer.join();
      }
      if (world.now().compareTo(deadline) > 0) {
        throw new AssertionError("The answer stayed " + await(answer));
      }
      runFor(Duration.ofMillis(100));
    }
  }

  public ClusterStatus awaitStatus(Predicate<ClusterStatus> test) {
    return awaitAnswer(admin()::clusterStatus, test);
  }

  public ClusterStatus awaitStatus(Predicate<ClusterStatus> test, Duration limit) {
    return awaitAnswer(admin()::clusterStatus, test, limit);
  }

  public TopicDescription createTopic(String topic) {
    return createTopic(topic, TopicSettings.DEFAULT);
  }

  public TopicDescription createTopic(String topic, TopicSettings settings) {
    return await(admin().createTopic(topic, settings));
  }

  public TopicDescription describe(String topic) {
    return await(admin().describeTopic(topic));
  }

  public SimBroker coordinatorOf(String group) {
    return leaderFor(group);
  }

  /** The leader of the vnode that owns the topic or group of this name. */
  public SimBroker leaderFor(String name) {
    ClusterStatus status = awaitStatus(ClusterStatus::isServing);
    VnodeId vnode = status.view().map().ring().ownerOf(name);
    return withDisk(
        status.vnodes().stream()
            .map(VnodeStatus::leader)
            .filter(hint -> hint.vnode().equals(vnode))
            .findFirst()
            .orElseThrow()
            .leader());
  }

  /** The writer of the topic's first range. */
  public SimBroker writerOf(String topic) {
    return withDisk(describe(topic).ranges().getFirst().placement().writer());
  }

  public SimBroker withDisk(DiskId disk) {
    BrokerId id = await(admin().view()).nameOf(disk).orElseThrow();
    return brokers.stream().filter(broker -> broker.id().equals(id)).findFirst().orElseThrow();
  }

  public List<SimBroker> othersThan(SimBroker broker) {
    return brokers.stream().filter(other -> !other.equals(broker)).toList();
  }

  /** Cuts a broker off from the other brokers. Clients still reach it. */
  public void isolate(SimBroker broker) {
    world.partition(
        List.of(broker.machine()), othersThan(broker).stream().map(SimBroker::machine).toList());
  }

  /** Does as {@code keel cluster give-up --accept-loss}, once gossip has them down. */
  public void giveUp(SimBroker... absent) {
    List<String> names = Stream.of(absent).map(SimBroker::toString).toList();
    awaitAnswer(() -> admin().giveUps().ofBrokers(names, true), plan -> true);
  }

  /** Stops a broker now, and wakes it after {@code duration}. */
  public void pause(SimBroker broker, Duration duration) {
    broker.machine().pause();
    world.after(duration, broker.machine()::resume);
  }

  /** Publishes values, each under the key that is its first letter, and waits for them all. */
  public void publish(String topic, String... values) {
    try (Producer producer = operator.producer()) {
      Arrays.stream(values)
          .map(value -> producer.send(topic, value.substring(0, 1), value))
          .toList()
          .forEach(this::await);
    }
  }

  /** From now on {@link #read} skips them. Until an operator gives something up, none is true. */
  public void acceptPossibleGaps() {
    acceptsPossibleGaps = true;
  }

  /** Reads all that is there, from a start. */
  public Page read(String topic, Start start) {
    try (Reader reader = await(operator.read(topic, start))) {
      List<ReadRecord> records = new ArrayList<>();
      while (true) {
        Page page = nextPage(reader);
        if (page.records().isEmpty()) {
          return new Page(records, page.cursor());
        }
        records.addAll(page.records());
      }
    }
  }

  private Page nextPage(Reader reader) {
    while (true) {
      try {
        return await(reader.poll(Integer.MAX_VALUE, Duration.ofSeconds(2)));
      } catch (KeelException e) {
        if (e.code() != ErrorCode.POSSIBLE_GAP || !acceptsPossibleGaps) {
          throw e;
        }
        await(reader.skipExpired());
      }
    }
  }

  public List<String> readValues(String topic, Start start) {
    return valuesOf(read(topic, start).records());
  }

  public static List<String> valuesOf(List<ReadRecord> records) {
    return records.stream().map(record -> record.value().toUtf8()).toList();
  }
}
