package dev.keel.raft.fuzz;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.raft.core.PeerFacts;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftNode;
import dev.keel.raft.core.RaftNode.Role;
import dev.keel.raft.core.RaftSnapshot;
import dev.keel.raft.core.StoredLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One incarnation of a replica: its disk, the copies that were made of that, and its process. */
final class Member implements PeerFacts {
  static final int ZONES = 3;
  private static final int RANDOM_TENURE_BITS = 32;

  /** With the proof, a start goes on in the disk's tenure. */
  private record Image(StoredLog log, Tenure tenure, boolean hasProof) {
    Image withoutProof() {
      return new Image(log, tenure, false);
    }
  }

  final ReplicaIncarnation id;
  private final Group group;
  private final List<Image> copies = new ArrayList<>();
  private final int gossipMillis;
  private Image image;
  private @Nullable Image onOldMachine;
  private @Nullable Life life;
  private boolean isGone;
  private long givenUpAtMillis = Long.MAX_VALUE;

  Member(Group group, ReplicaIncarnation id, Tenure tenure, StoredLog log) {
    this.group = group;
    this.id = id;
    this.gossipMillis = group.random.nextInt(5_000);
    this.image = new Image(log, tenure, true);
    copies.add(image.withoutProof());
  }

  static long zoneOf(ReplicaIncarnation replica) {
    return replica.disk().value() % ZONES;
  }

  Optional<Life> life() {
    return Optional.ofNullable(life);
  }

  Tenure tenure() {
    return image.tenure();
  }

  boolean isGone() {
    return isGone;
  }

  boolean isAdmitted() {
    return life != null && life.node.standing().admitted();
  }

  void start() {
    if (life == null && !isGone) {
      if (!image.hasProof()) {
        long count = (tenure().value() >> RANDOM_TENURE_BITS) + 1;
        long low = Integer.toUnsignedLong(group.random.nextInt());
        image = new Image(image.log(), new Tenure((count << RANDOM_TENURE_BITS) + low), true);
      }
      life = new Life(group, this, tenure(), image.log());
      group.trace(() -> "start " + this);
    }
  }

  void crash() {
    if (life != null) {
      group.trace(() -> "crash " + this);
      image = new Image(life.end(), tenure(), true);
      life = null;
    }
  }

  void cutPower() {
    crash();
    image = image.withoutProof();
  }

  void destroy() {
    crash();
    isGone = true;
  }

  void giveUp() {
    givenUpAtMillis = group.agenda.millis();
  }

  boolean knowsGivenUp(ReplicaIncarnation peer) {
    return group.agenda.millis() - gossipMillis >= group.member(peer).givenUpAtMillis;
  }

  StoredLog durable() {
    return life == null ? image.log() : life.durable();
  }

  void copyDisk() {
    copies.add(new Image(durable(), tenure(), false));
  }

  /** Goes back to a copy of the disk: often the last, and otherwise any. */
  void restore() {
    goBackTo(group.random.nextBoolean() ? copies.getLast() : group.pick(copies));
  }

  /** The volume is copied to another machine. The old one keeps both the disk and the proof. */
  void changeMachine() {
    crash();
    onOldMachine = image;
    cutPower();
  }

  boolean hasOldMachine() {
    return onOldMachine != null;
  }

  void returnToOldMachine() {
    crash();
    Image stale = requireNonNull(onOldMachine);
    group.referee.reachIf(stale.hasProof(), RareCase.START_WITH_A_STALE_PROOF);
    onOldMachine = image;
    goBackTo(stale);
  }

  void startEmpty() {
    check(group.mix.acceptsLoss(), "only an accepted loss makes a replica obsolete");
    group.referee.reach(RareCase.LEARNER_HAD_LOST_ENTRIES);
    crash();
    RaftSnapshot none = RaftSnapshot.empty(RaftConfiguration.UNKNOWN);
    image = new Image(new StoredLog(image.log().state(), none, List.of()), tenure(), true);
    start();
  }

  void onSuperseded(Tenure named) {
    group.referee.reach(RareCase.TENURE_SUPERSEDED);
    crash();
    image = new Image(image.log(), named, false);
    start();
  }

  @Override
  public boolean ranksAbove(ReplicaIncarnation peer) {
    return id.disk().compareTo(peer.disk()) < 0;
  }

  /** A host never counts a replica that its group has removed. */
  @Override
  public boolean countsAsEmpty(ReplicaIncarnation peer) {
    return knowsGivenUp(peer) && !group.mover.isRemoved(peer);
  }

  @Override
  public String toString() {
    String name = id.disk().value() + "/" + id.since();
    if (life == null) {
      return name + " is down";
    }
    RaftNode node = life.node;
    return "%s %s in term %d, %s, log to %d of term %d, committed to %d, %s"
        .formatted(
            name,
            node.role(),
            node.term(),
            node.standing(),
            node.lastIndex(),
            node.lastTerm(),
            node.commitIndex(),
            node.configuration());
  }

  private void goBackTo(Image earlier) {
    Referee referee = group.referee;
    if (life != null) {
      referee.reachIf(life.node.role() == Role.LEADER, RareCase.RESTORE_OF_A_LEADER);
      referee.reachIf(
          earlier.log().lastIndex() < life.node.commitIndex(),
          RareCase.RESTORE_LOST_COMMITTED_ENTRIES);
    }
    crash();
    referee.reachIf(
        earlier.log().state().term() < image.log().state().term(), RareCase.RESTORE_LOST_A_TERM);
    image = earlier;
  }
}
