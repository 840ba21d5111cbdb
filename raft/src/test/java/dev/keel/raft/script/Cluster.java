package dev.keel.raft.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftNode.Role;
import dev.keel.raft.core.RaftRpc;
import dev.keel.raft.core.RaftRpc.RequestPreVote;
import dev.keel.raft.core.RaftRpc.Vote;
import dev.keel.raft.core.RaftTime;
import dev.keel.raft.core.StoredLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A group's replicas and the network between them. Messages take no time, unless a script says so.
 */
final class Cluster {
  private static final int TICK_MILLIS = 25;
  private static final int PATIENCE_MILLIS = 30_000;

  private record InFlight(RaftMessage message, long dueMillis) {}

  final Random random = new Random(0);

  /** Every message so far, whether it arrived or not. A script may clear it. */
  final List<RaftMessage> sent = new ArrayList<>();

  private final List<Replica> replicas = new ArrayList<>();
  private final Set<ReplicaIncarnation> connected = new HashSet<>();
  private final Queue<InFlight> inFlight = new ArrayDeque<>();
  private Predicate<RaftMessage> isDropped = message -> false;
  private long delayMillis;
  private long nowMillis;

  Cluster(int voters) {
    List<ReplicaIncarnation> ids = IntStream.range(0, voters).mapToObj(Cluster::idOf).toList();
    ids.forEach(id -> add(id, RaftConfiguration.of(ids, List.of())));
  }

  Replica replica(int number) {
    return replicas.get(number);
  }

  Replica replica(ReplicaIncarnation id) {
    return replicas.stream().filter(replica -> replica.id.equals(id)).findFirst().orElseThrow();
  }

  /** An empty replica that is not yet a member. */
  Replica newcomer() {
    return add(idOf(replicas.size()), RaftConfiguration.UNKNOWN);
  }

  /** An empty replica on the disk of one that was removed. */
  Replica successorOf(Replica former) {
    return add(
        new ReplicaIncarnation(former.id.disk(), replicas.size()), RaftConfiguration.UNKNOWN);
  }

  RaftTime now() {
    return new RaftTime(nowMillis, nowMillis);
  }

  /** These reach each other, and every other replica reaches none. */
  void connect(Replica... only) {
    connected.clear();
    Stream.of(only).forEach(replica -> connected.add(replica.id));
  }

  void isolate(Replica replica) {
    connected.remove(replica.id);
  }

  void drop(Predicate<RaftMessage> messages) {
    isDropped = messages;
  }

  void dropNothing() {
    drop(message -> false);
  }

  void delayBy(long millis) {
    delayMillis = millis;
  }

  /** The RPCs of one kind that were sent to a replica. */
  <T extends RaftRpc> List<T> sentTo(Replica to, Class<T> kind) {
    return sent.stream()
        .filter(message -> message.to().equals(to.id))
        .map(RaftMessage::rpc)
        .filter(kind::isInstance)
        .map(kind::cast)
        .toList();
  }

  RaftMessage lastSent(Replica from, Replica to, Class<? extends RaftRpc> kind) {
    return sent.reversed().stream()
        .filter(message -> message.from().equals(from.id) && message.to().equals(to.id))
        .filter(message -> kind.isInstance(message.rpc()))
        .findFirst()
        .orElseThrow();
  }

  /** Delivers a message again, or one that was dropped, however its receiver is connected. */
  void deliverLate(RaftMessage message) {
    replica(message.to()).node.step(message);
    deliver();
  }

  /** Delivers the messages that are due, and those that they cause. */
  void deliver() {
    collect();
    while (!inFlight.isEmpty() && inFlight.element().dueMillis() <= nowMillis) {
      RaftMessage message = inFlight.remove().message();
      replica(message.to()).node.step(message);
      collect();
    }
  }

  /** Lets time pass for every replica. */
  void run(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; ) {
      tick(replica -> true);
    }
  }

  void runUntil(BooleanSupplier done) {
    assertThat(tickUntil(replica -> true, done)).as("it came about").isTrue();
  }

  void elect(Replica candidate) {
    assertThat(canElect(candidate)).as("it was elected").isTrue();
  }

  boolean canElect(Replica candidate) {
    return campaign(candidate, candidate::leads);
  }

  /** Has a candidate stand, and be given votes that do not arrive. */
  void standUnanswered(Replica candidate) {
    drop(message -> message.rpc() instanceof Vote);
    assertThat(campaign(candidate, () -> candidate.node.role() == Role.CANDIDATE))
        .as("it stood")
        .isTrue();
    dropNothing();
  }

  /** No rival is heard meanwhile. An isolated replica is paused, so a leader stays one. */
  private boolean campaign(Replica candidate, BooleanSupplier done) {
    Predicate<RaftMessage> before = isDropped;
    drop(
        before.or(
            message ->
                message.rpc() instanceof RequestPreVote && !message.from().equals(candidate.id)));
    boolean isDone = tickUntil(replica -> connected.contains(replica.id), done);
    drop(before);
    return isDone;
  }

  private boolean tickUntil(Predicate<Replica> isAwake, BooleanSupplier done) {
    for (long end = nowMillis + PATIENCE_MILLIS; nowMillis < end && !done.getAsBoolean(); ) {
      tick(isAwake);
    }
    return done.getAsBoolean();
  }

  private void tick(Predicate<Replica> isAwake) {
    nowMillis += TICK_MILLIS;
    replicas.stream().filter(isAwake).forEach(replica -> replica.node.tick(now()));
    deliver();
  }

  private void collect() {
    for (Replica replica : replicas) {
      for (RaftMessage message : replica.work()) {
        sent.add(message);
        if (connected.contains(message.from())
            && connected.contains(message.to())
            && !isDropped.test(message)) {
          inFlight.add(new InFlight(message, nowMillis + delayMillis));
        }
      }
    }
  }

  private Replica add(ReplicaIncarnation id, RaftConfiguration configuration) {
    Replica replica = new Replica(this, id, StoredLog.empty(configuration));
    replicas.add(replica);
    connected.add(replica.id);
    return replica;
  }

  private static ReplicaIncarnation idOf(int number) {
    return ReplicaIncarnation.initial(new DiskId(0xa + number));
  }
}
