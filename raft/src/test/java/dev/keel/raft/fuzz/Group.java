package dev.keel.raft.fuzz;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.raft.core.Admission;
import dev.keel.raft.core.HardState;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftNode.Role;
import dev.keel.raft.core.RaftRpc.TimeoutNow;
import dev.keel.raft.core.RaftSnapshot;
import dev.keel.raft.core.StoredLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The members of one trial, and the world that they share. */
final class Group {
  final Random random;
  final Mix mix;
  final Agenda agenda = new Agenda();
  final Links links;
  final Referee referee;
  final Mover mover;
  long answeredReads;

  /** Sees each message as it leaves. */
  Consumer<RaftMessage> observer = message -> {};

  private final Map<ReplicaIncarnation, Member> members = new LinkedHashMap<>();
  private final boolean isTraced;

  Group(long seed, boolean isTraced) {
    this.isTraced = isTraced;
    this.random = new Random(new Random(seed).nextLong());
    this.mix = Mix.draw(random);
    this.links = new Links(agenda, random);
    this.referee = new Referee(mix.acceptsLoss());
    this.mover = new Mover(this);
    List<ReplicaIncarnation> voters =
        LongStream.rangeClosed(1, pick(List.of(3, 3, 5)))
            .mapToObj(DiskId::new)
            .map(ReplicaIncarnation::initial)
            .toList();
    if (mix.seeded()) {
      seed(voters);
    } else {
      voters.forEach(
          voter ->
              add(voter, Tenure.FIRST, StoredLog.empty(RaftConfiguration.of(voters, List.of()))));
    }
  }

  Member add(ReplicaIncarnation id, Tenure tenure, StoredLog log) {
    Member member = new Member(this, id, tenure, log);
    members.put(id, member);
    member.start();
    return member;
  }

  Member member(ReplicaIncarnation id) {
    return requireNonNull(members.get(id));
  }

  int membersEver() {
    return members.size();
  }

  /** Those that still have a disk. */
  List<Member> members() {
    return members.values().stream().filter(member -> !member.isGone()).toList();
  }

  List<Life> running() {
    return members.values().stream().flatMap(member -> member.life().stream()).toList();
  }

  List<Life> leaders() {
    return running().stream().filter(life -> life.node.role() == Role.LEADER).toList();
  }

  void send(RaftMessage message) {
    observer.accept(message);
    referee.reachIf(message.rpc() instanceof TimeoutNow, RareCase.TRANSFER_URGED);
    links.carry(
        message,
        () ->
            member(message.to()).life().ifPresent(life -> life.run(() -> deliver(message, life))));
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  void trace(Supplier<Object> event) {
    if (isTraced) {
      System.out.println(agenda.millis() + " " + event.get());
    }
  }

  private void deliver(RaftMessage message, Life life) {
    if (!member(message.to()).knowsGivenUp(message.from())) {
      trace(() -> message);
      life.node.step(message);
    }
  }

  /** One replica may have missed the seed. Each is in a tenure that the parent had admitted. */
  private void seed(List<ReplicaIncarnation> voters) {
    Tenure tenure = new Tenure(1);
    List<Admission> admissions =
        voters.stream().map(voter -> new Admission(voter.disk(), tenure)).toList();
    RaftSnapshot snapshot =
        new RaftSnapshot(1, 7, RaftConfiguration.of(voters, admissions), new Digest().chunks());
    Digest state = new Digest();
    state.restore(snapshot);
    referee.commits(snapshot.term(), state);
    StoredLog seeded = new StoredLog(HardState.initial(snapshot.term()), snapshot, List.of());
    for (ReplicaIncarnation voter : voters) {
      boolean missed = voter.equals(voters.getFirst()) && random.nextBoolean();
      add(voter, tenure, missed ? StoredLog.empty(RaftConfiguration.UNKNOWN) : seeded);
    }
  }
}
