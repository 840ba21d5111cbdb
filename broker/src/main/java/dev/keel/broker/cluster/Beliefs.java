package dev.keel.broker.cluster;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.Condition;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Rumor;
import dev.keel.protocol.cluster.Rumor.Health;
import dev.keel.protocol.cluster.VnodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this broker believes of itself, of the others and of who leads what, and SWIM's rules for
 * changing its mind. Time passes here in rounds of probing, so a pause ages no suspicion.
 */
final class Beliefs {
  /** About an hour. The roster still names a broker that gossip has forgotten. */
  private static final int ROUNDS_TO_FORGET = 18_000;

  private final Map<DiskId, Rumor> others = new LinkedHashMap<>();
  private final List<DiskId> up = new ArrayList<>();
  private final Map<BrokerId, DiskId> lastAlive = new HashMap<>();
  private final Map<VnodeId, LeaderHint> leaders = new LinkedHashMap<>();
  private final News<DiskId, Rumor> rumorNews = new News<>();
  private final News<VnodeId, LeaderHint> leaderNews = new News<>();
  private final Map<DiskId, Long> suspectSince = new LinkedHashMap<>();
  private final SequencedMap<DiskId, Long> deadSince = new LinkedHashMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final SelfDoubt doubt = new SelfDoubt();
  private Rumor self;
  private long round;

  Beliefs(Rumor self) {
    this.self = self;
    rumorNews.add(self.disk(), self);
  }

  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  Rumor self() {
    return self;
  }

  SelfDoubt doubt() {
    return doubt;
  }

  @Nullable Rumor of(DiskId disk) {
    return others.get(disk);
  }

  boolean isUp(DiskId disk) {
    Rumor known = disk.equals(self.disk()) ? self : others.get(disk);
    return known != null && known.isUp();
  }

  /** Whether another broker is up, and not even suspected. */
  boolean isAlive(DiskId disk) {
    Rumor known = others.get(disk);
    return known != null && known.health() == Health.ALIVE;
  }

  /** The disk that was last heard to be alive under a name. */
  @Nullable Rumor lastAliveAs(BrokerId name) {
    return others.get(lastAlive.get(name));
  }

  /** Everyone, dead or not, this broker included. */
  List<Rumor> all() {
    return Stream.concat(Stream.of(self), others.values().stream()).toList();
  }

  /** The others that are up. */
  List<DiskId> up() {
    return Collections.unmodifiableList(up);
  }

  /** Up to {@code count} of the others that are up, each once, at random. */
  List<Rumor> sample(int count, RandomGenerator random) {
    List<Rumor> chosen = new ArrayList<>();
    for (int i = 0; i < Math.min(count, up.size()); i++) {
      Collections.swap(up, i, random.nextInt(i, up.size()));
      chosen.add(requireNonNull(others.get(up.get(i))));
    }
    return chosen;
  }

  List<LeaderHint> leaders() {
    return List.copyOf(leaders.values());
  }

  @Nullable LeaderHint leaderOf(VnodeId vnode) {
    return leaders.get(vnode);
  }

  boolean hasNews() {
    return !rumorNews.isEmpty() || !leaderNews.isEmpty();
  }

  List<Rumor> tellRumors() {
    return rumorNews.tell(tellings());
  }

  List<LeaderHint> tellLeaders() {
    return leaderNews.tell(tellings());
  }

  void hear(LeaderHint hint) {
    LeaderHint known = leaders.get(hint.vnode());
    if (known == null || hint.term().isAfter(known.term())) {
      leaders.put(hint.vnode(), hint);
      leaderNews.add(hint.vnode(), hint);
      changed();
    }
  }

  /** A broker's own word. Any other disk that had its name and its address has evidently gone. */
  void meet(Rumor speaker) {
    hear(speaker);
    up.stream()
        .map(disk -> requireNonNull(others.get(disk)))
        .filter(
            known ->
                known.broker().id().equals(speaker.broker().id())
                    && known.address().equals(speaker.address())
                    && !known.disk().equals(speaker.disk()))
        .toList()
        .forEach(former -> believe(former.with(Health.DEAD)));
  }

  void hear(Rumor rumor) {
    if (rumor.disk().equals(self.disk())) {
      refute(rumor);
      return;
    }
    Rumor known = others.get(rumor.disk());
    if (known == null) {
      if (rumor.isUp() || rumor.founding()) {
        believe(rumor);
      }
      return;
    }
    // Nobody is dead on hearsay: each side of a partition has declared the other side so.
    Rumor credible = known.isUp() && !rumor.isUp() ? rumor.with(Health.SUSPECT) : rumor;
    if (credible.overrules(known)) {
      believe(credible);
    }
  }

  /** Speaks up afresh, which also carries the epoch of this broker's map to others. */
  void announce(boolean founding) {
    become(self.reborn(self.incarnation() + 1, founding));
  }

  void declare(Condition condition) {
    if (!condition.equals(self.condition())) {
      become(self.in(condition));
    }
  }

  void endRound() {
    round++;
    List<DiskId> overdue =
        suspectSince.entrySet().stream()
            .takeWhile(since -> round - since.getValue() > roundsOfSuspicion())
            .map(Map.Entry::getKey)
            .toList();
    overdue.forEach(disk -> believe(requireNonNull(others.get(disk)).with(Health.DEAD)));
  }

  void forgetTheLongDead() {
    if (!deadSince.isEmpty() && round - deadSince.firstEntry().getValue() > ROUNDS_TO_FORGET) {
      DiskId forgotten = deadSince.pollFirstEntry().getKey();
      others.remove(forgotten);
      lastAlive.values().remove(forgotten);
      changed();
    }
  }

  /** Besides suspicions, this answers what others recall of a boot that a restored disk forgot. */
  private void refute(Rumor rumor) {
    if (rumor.overrules(self)) {
      doubt.raise();
      become(self.reborn(rumor.incarnation() + 1, self.founding()));
    }
  }

  private void become(Rumor newSelf) {
    self = newSelf;
    rumorNews.add(self.disk(), self);
    changed();
  }

  private void believe(Rumor rumor) {
    DiskId disk = rumor.disk();
    if (rumor.isUp() && !isUp(disk)) {
      up.add(disk);
    }
    others.put(disk, rumor);
    suspectSince.remove(disk);
    deadSince.remove(disk);
    if (rumor.health() == Health.SUSPECT) {
      suspectSince.put(disk, round);
    } else if (rumor.health() == Health.ALIVE) {
      lastAlive.put(rumor.broker().id(), disk);
    }
    if (rumor.isUp()) {
      rumorNews.add(disk, rumor);
    } else {
      up.remove(disk);
      deadSince.put(disk, round);
    }
    changed();
  }

  private void changed() {
    listeners.forEach(Runnable::run);
  }

  private int tellings() {
    return 3 * doublings();
  }

  private int roundsOfSuspicion() {
    return 4 + 2 * doublings();
  }

  /** How often the number of those who know something must double before all do. */
  int doublings() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(up.size() + 1);
  }
}
