package dev.keel.broker.liveness.gossip;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.cluster.MemberState.Health;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.VnodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this broker believes of itself, of the others and of who leads what, and SWIM's rules for
 * changing its mind. Time passes here in rounds of probing, so a pause ages no suspicion.
 */
public final class MemberList {
  /** About an hour. The roster still names a broker that gossip has forgotten. */
  private static final int ROUNDS_TO_FORGET = 18_000;

  private final Map<DiskId, MemberState> others = new LinkedHashMap<>();
  private final List<DiskId> up = new ArrayList<>();
  private final Map<Address, List<DiskId>> upAt = new HashMap<>();
  private final Map<BrokerId, DiskId> lastAlive = new HashMap<>();
  private final Map<VnodeId, LeaderHint> leaders = new LinkedHashMap<>();
  private final BroadcastQueue<DiskId, MemberState> rumorNews = new BroadcastQueue<>();
  private final BroadcastQueue<VnodeId, LeaderHint> leaderNews = new BroadcastQueue<>();
  private final Map<DiskId, Long> suspectSince = new LinkedHashMap<>();
  private final SequencedMap<DiskId, Long> deadSince = new LinkedHashMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final LocalHealth doubt = new LocalHealth();
  private Runnable onOwnNews = () -> {};
  private @Nullable List<DiskId> neighbours;
  private @Nullable List<LeaderHint> leaderList;
  private MemberState self;
  private long round;
  private long version;

  public MemberList(MemberState self) {
    this.self = self;
    rumorNews.add(self.disk(), self);
  }

  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Names who hears of news that begins at this broker, and is not passed on from another. */
  void onOwnNews(Runnable listener) {
    onOwnNews = listener;
  }

  /** Rises at least whenever a member's name, address or liveness changes. */
  public long version() {
    return version;
  }

  public MemberState self() {
    return self;
  }

  LocalHealth doubt() {
    return doubt;
  }

  public @Nullable MemberState of(DiskId disk) {
    return others.get(disk);
  }

  /** The same, but this broker is found too. */
  public @Nullable MemberState ofAny(DiskId disk) {
    return disk.equals(self.disk()) ? self : others.get(disk);
  }

  public boolean isUp(DiskId disk) {
    MemberState known = ofAny(disk);
    return known != null && known.isUp();
  }

  /** Whether another broker is up, and not even suspected. */
  public boolean isAlive(DiskId disk) {
    MemberState known = others.get(disk);
    return known != null && known.health() == Health.ALIVE;
  }

  /**
   * The disk that was last heard to be alive under a name, unless that is dead and another is up.
   */
  public @Nullable MemberState lastAliveAs(BrokerId name) {
    return others.get(lastAlive.get(name));
  }

  /** Everyone, dead or not, this broker included. */
  public List<MemberState> all() {
    return Stream.concat(Stream.of(self), others.values().stream()).toList();
  }

  /** The others that are up. */
  public List<DiskId> up() {
    return Collections.unmodifiableList(up);
  }

  /** The {@link GossipNeighbours}, in random order. */
  List<MemberState> neighbours(RandomGenerator random) {
    if (neighbours == null) {
      neighbours = GossipNeighbours.among(up, self.disk());
    }
    List<MemberState> shuffled =
        new ArrayList<>(neighbours.stream().map(disk -> requireNonNull(others.get(disk))).toList());
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  public List<LeaderHint> leaders() {
    if (leaderList == null) {
      leaderList = List.copyOf(leaders.values());
    }
    return leaderList;
  }

  public @Nullable LeaderHint leaderOf(VnodeId vnode) {
    return leaders.get(vnode);
  }

  List<MemberState> tellMemberStates() {
    return rumorNews.tell(tellings());
  }

  List<LeaderHint> tellLeaders() {
    return leaderNews.tell(tellings());
  }

  /** What one of this broker's own replicas knows of its leader. */
  public void leaderIs(LeaderHint hint) {
    LeaderHint before = leaders.get(hint.vnode());
    hear(hint);
    if (!Objects.equals(before, leaders.get(hint.vnode()))) {
      onOwnNews.run();
    }
  }

  /** This broker's own probe has failed. */
  void suspect(MemberState target) {
    MemberState before = others.get(target.disk());
    hear(target.with(Health.SUSPECT));
    if (!Objects.equals(before, others.get(target.disk()))) {
      onOwnNews.run();
    }
  }

  void hear(LeaderHint hint) {
    LeaderHint known = leaders.get(hint.vnode());
    if (known == null || hint.term().isAfter(known.term())) {
      leaders.put(hint.vnode(), hint);
      leaderList = null;
      leaderNews.add(hint.vnode(), hint);
      changed();
    }
  }

  /** A broker's own word. Any other disk that had its name and its address has evidently gone. */
  void meet(MemberState speaker) {
    hear(speaker);
    upAt.getOrDefault(speaker.address(), List.of()).stream()
        .map(disk -> requireNonNull(others.get(disk)))
        .filter(
            known ->
                known.broker().id().equals(speaker.broker().id())
                    && !known.disk().equals(speaker.disk()))
        .toList()
        .forEach(former -> believe(former.with(Health.DEAD)));
  }

  public void hear(MemberState memberState) {
    if (memberState.disk().equals(self.disk())) {
      refute(memberState);
      return;
    }
    MemberState known = others.get(memberState.disk());
    if (known == null) {
      if (memberState.isUp() || memberState.initializing()) {
        believe(memberState);
      }
      return;
    }
    // Nobody is dead on hearsay: each side of a partition has declared the other side so.
    MemberState credible =
        known.isUp() && !memberState.isUp() ? memberState.with(Health.SUSPECT) : memberState;
    if (credible.supersedes(known)) {
      believe(credible);
    }
  }

  /** Speaks up afresh, which also carries the epoch of this broker's map to others. */
  public void announce(boolean founding) {
    become(self.withIncarnation(self.incarnation() + 1, founding));
  }

  public void declare(BrokerCondition condition) {
    if (!condition.equals(self.condition())) {
      become(self.withCondition(condition));
    }
  }

  public void serveIn(Tenure tenure) {
    become(self.withTenure(tenure));
  }

  public void endRound() {
    round++;
    List<DiskId> overdue =
        suspectSince.entrySet().stream()
            .takeWhile(since -> round - since.getValue() > roundsOfSuspicion())
            .map(Map.Entry::getKey)
            .toList();
    overdue.forEach(disk -> believe(requireNonNull(others.get(disk)).with(Health.DEAD)));
  }

  public void forgetTheLongDead() {
    if (!deadSince.isEmpty() && round - deadSince.firstEntry().getValue() > ROUNDS_TO_FORGET) {
      DiskId forgotten = deadSince.pollFirstEntry().getKey();
      others.remove(forgotten);
      lastAlive.values().remove(forgotten);
      version++;
      changed();
    }
  }

  /** Besides suspicions, this answers what others recall of a boot that a restored disk forgot. */
  private void refute(MemberState memberState) {
    if (memberState.supersedes(self)) {
      doubt.raise();
      become(self.withIncarnation(memberState.incarnation() + 1, self.initializing()));
    }
  }

  private void become(MemberState newSelf) {
    self = newSelf;
    onOwnNews.run();
    rumorNews.add(self.disk(), self);
    version++;
    changed();
  }

  private void believe(MemberState memberState) {
    DiskId disk = memberState.disk();
    if (memberState.isUp() && !isUp(disk)) {
      up.add(disk);
      neighbours = null;
      if (GossipNeighbours.isAmong(disk, up, self.disk())) {
        onOwnNews.run(); // A new neighbour must be introduced to the others.
      }
    }
    MemberState before = others.put(disk, memberState);
    indexByAddress(before, memberState);
    suspectSince.remove(disk);
    deadSince.remove(disk);
    if (memberState.health() == Health.SUSPECT) {
      suspectSince.put(disk, round);
    } else if (memberState.health() == Health.ALIVE) {
      lastAlive.put(memberState.broker().id(), disk);
    }
    if (memberState.isUp()) {
      rumorNews.add(disk, memberState);
    } else {
      up.remove(disk);
      neighbours = null;
      deadSince.put(disk, round);
      passNameOn(memberState);
    }
    // Every broker raises its incarnation at each new cluster map.
    if (before == null
        || !before.broker().equals(memberState.broker())
        || !before.liveness().equals(memberState.liveness())) {
      version++;
    }
    changed();
  }

  /** Late news of a disk that was replaced may have taken the name from its successor. */
  private void passNameOn(MemberState dead) {
    BrokerId name = dead.broker().id();
    up.stream()
        .filter(disk -> requireNonNull(others.get(disk)).broker().id().equals(name))
        .findFirst()
        .ifPresent(namesake -> lastAlive.replace(name, dead.disk(), namesake));
  }

  private void indexByAddress(@Nullable MemberState before, MemberState after) {
    if (before != null && before.isUp()) {
      List<DiskId> disks = requireNonNull(upAt.get(before.address()));
      disks.remove(before.disk());
      if (disks.isEmpty()) {
        upAt.remove(before.address());
      }
    }
    if (after.isUp()) {
      upAt.computeIfAbsent(after.address(), address -> new ArrayList<>(1)).add(after.disk());
    }
  }

  private void changed() {
    listeners.forEach(Runnable::run);
  }

  private int tellings() {
    return GossipNeighbours.COUNT + 2 * doublings();
  }

  private int roundsOfSuspicion() {
    return 4 + 2 * doublings();
  }

  /** How often the number of those who know something must double before all do. */
  public int doublings() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(up.size() + 1);
  }
}
