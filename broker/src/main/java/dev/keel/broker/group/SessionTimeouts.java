package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.broker.group.state.MissedHeartbeatRecord;
import dev.keel.broker.group.state.MissedHeartbeatTable;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.runtime.Loop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tracks each member's last keepalive, and finds the sessions that have timed out. A new leader
 * continues from the {@link MissedHeartbeatTable}. Time is counted in the leader's own ticks, so
 * the leader's own pause expires no member.
 */
final class SessionTimeouts {
  private static final long GONE = Long.MIN_VALUE;
  private static final Consumer<Notice> NO_CLIENT = SessionTimeouts::discard;

  /**
   * A member's session. A keepalive writes no reference, which the garbage collector would follow.
   */
  private static final class Entry {
    Consumer<Notice> reply = NO_CLIENT;
    @Nullable String owner;
    long generation;
    long heardTick;
    long committedNanos;
    long knownTick;
    boolean sentHeartbeat;

    /** Caches a yes from the table, which stays true for as long as the member does. */
    boolean periodic;
  }

  /** A request to release keys, which a member has yet to meet. */
  private static final class PendingRelease {
    /** The ticks in which the member was fetching, and could have released the keys instead. */
    long ticks;

    long fetchingUntilTick = Long.MIN_VALUE;
  }

  private final Loop loop;
  private final MissedHeartbeatTable table;
  private final Map<MemberRef, Entry> entries = new LinkedHashMap<>();
  private final Map<MemberRef, PendingRelease> askedToRelease = new LinkedHashMap<>();

  /** How many members each client has last spoken for. */
  private final Map<MemberLimits.Client, Integer> membersByClient = new HashMap<>();

  private final long firstTick;
  private long graceTicks = SessionTicks.GRACE_AFTER_FAILURE;
  private long now;

  SessionTimeouts(Loop loop, GroupStateMachine groups) {
    this.loop = loop;
    this.table = groups.missedHeartbeats();
    this.firstTick = table.tick();
    this.now = firstTick;
    Mark.COORDINATOR_INHERITS_A_SILENCE.reachIf(!table.lastHeard().isEmpty());
    groups.all().forEach(this::update);
    entries.forEach(
        (memberRef, entry) -> {
          long assumed = table.isPeriodic(memberRef) ? SessionTicks.ASSUMED_HEARTBEAT_AGE : 0;
          entry.heardTick = table.lastHeard().getOrDefault(memberRef, now - assumed);
        });
  }

  void afterHandover() {
    graceTicks = SessionTicks.GRACE_AFTER_HANDOVER;
  }

  long now() {
    return now;
  }

  /** Records a keepalive, if this is a member. {@code reply} reaches its client. */
  void keepAlive(MemberRef memberRef, Consumer<Notice> reply) {
    touch(memberRef, reply);
  }

  /** Records a heartbeat, and says whether the member is in the current generation. */
  boolean keepAlive(Heartbeat.Beat beat, Consumer<Notice> reply) {
    Entry entry = touch(beat.memberRef(), reply);
    if (entry == null) {
      return false;
    }
    entry.sentHeartbeat = true;
    if (beat.fetching()) {
      onFetch(beat.memberRef());
    }
    return entry.generation == beat.generation().value();
  }

  /** A member counts as fetching until a session timeout after its last fetch. */
  void onFetch(MemberRef memberRef) {
    PendingRelease release = askedToRelease.get(memberRef);
    if (release != null) {
      release.fetchingUntilTick = now + SessionTicks.TIMEOUT;
    }
  }

  /**
   * Records a keepalive, and returns the nanoseconds since the member's last commit, or since it
   * became known here.
   */
  long onCommit(MemberRef memberRef, Consumer<Notice> reply) {
    Entry entry = touch(memberRef, reply);
    if (entry == null) {
      return 0;
    }
    long last = entry.committedNanos;
    entry.committedNanos = loop.nanoTime();
    return entry.committedNanos - last;
  }

  int membersOf(MemberLimits.Client client) {
    return membersByClient.getOrDefault(client, 0);
  }

  boolean isReleaseOverdue(MemberRef memberRef) {
    PendingRelease release = askedToRelease.get(memberRef);
    return release != null && release.ticks > SessionTicks.RELEASE_TIMEOUT;
  }

  boolean isAskedToRelease(MemberRef memberRef) {
    return askedToRelease.containsKey(memberRef);
  }

  /**
   * Tracks a group that is new to this leader or has a new generation, and sends its members an
   * assignment-changed notice.
   */
  void update(Group group) {
    for (Member member : group.members()) {
      MemberRef memberRef = new MemberRef(group.name(), member.id());
      Entry entry = entries.computeIfAbsent(memberRef, unused -> newEntry());
      entry.owner = group.account().owner();
      entry.generation = group.generation().value();
      entry.reply.accept(new Notice.AssignmentChanged(memberRef, null));
      if (member.isRevoking() && !group.released().contains(member.id())) {
        askedToRelease.computeIfAbsent(memberRef, unused -> new PendingRelease());
      } else {
        askedToRelease.remove(memberRef);
      }
    }
  }

  void resign(@Nullable LeaderHint successor) {
    entries.forEach(
        (memberRef, entry) -> {
          entry.generation = GONE;
          entry.reply.accept(new Notice.AssignmentChanged(memberRef, successor));
        });
  }

  void released(MemberRef memberRef) {
    askedToRelease.remove(memberRef);
  }

  /** Tells the member too, which may be alive and still handling its keys. */
  void forget(MemberRef memberRef) {
    Entry entry = entries.remove(memberRef);
    if (entry != null) {
      entry.generation = GONE;
      entry.reply.accept(new Notice.AssignmentChanged(memberRef, null));
      moveTo(NO_CLIENT, entry);
    }
    askedToRelease.remove(memberRef);
  }

  /**
   * Advances time.
   *
   * @param takesNoCommits the groups whose members could not release now if they tried
   */
  void tick(Predicate<GroupName> takesNoCommits) {
    now++;
    askedToRelease.forEach(
        (memberRef, release) -> {
          if (now <= release.fetchingUntilTick && !takesNoCommits.test(memberRef.group())) {
            release.ticks++;
          }
        });
  }

  /** The members whose session or release has timed out. */
  Set<MemberRef> overdue() {
    Set<MemberRef> overdue = new LinkedHashSet<>();
    if (now - firstTick >= graceTicks) {
      entries.forEach(
          (memberRef, entry) -> {
            if (now - entry.heardTick > SessionTicks.TIMEOUT) {
              overdue.add(memberRef);
            }
          });
    }
    askedToRelease.keySet().stream().filter(this::isReleaseOverdue).forEach(overdue::add);
    return overdue;
  }

  /**
   * Emits the changes that the replicated table lacks, at most one for each member. This runs at
   * every tick, so a member whose heartbeats are on time costs no look-up in the table.
   */
  void forEachChange(Consumer<MissedHeartbeatRecord.OfMember> out) {
    Map<MemberRef, Long> overdue = table.lastHeard();
    overdue.forEach(
        (memberRef, recorded) -> {
          Entry entry = entries.get(memberRef);
          if (entry != null && recorded != entry.heardTick) {
            out.accept(new MissedHeartbeatRecord.Heard(memberRef));
          }
        });
    entries.forEach(
        (memberRef, entry) -> {
          entry.periodic = entry.periodic || table.isPeriodic(memberRef);
          boolean late = isLate(entry);
          boolean newlyPeriodic = !entry.periodic && entry.sentHeartbeat && isPastJoinGrace(entry);
          if ((late || newlyPeriodic) && !overdue.containsKey(memberRef)) {
            out.accept(
                late
                    ? new MissedHeartbeatRecord.Overdue(memberRef, entry.heardTick)
                    : new MissedHeartbeatRecord.Periodic(memberRef));
          }
        });
  }

  /**
   * The library's members first get a heartbeat period to find a new leader, or all would be late.
   */
  private boolean isLate(Entry entry) {
    return entry.periodic
        ? now - Math.max(entry.heardTick, firstTick) >= SessionTicks.MISSED_HEARTBEAT
        : now - entry.heardTick >= SessionTicks.MAX_UNREPLICATED;
  }

  /** A join promises a whole timeout, so no assumed last heartbeat may predate the join. */
  private boolean isPastJoinGrace(Entry entry) {
    return now - entry.knownTick > SessionTicks.ASSUMED_HEARTBEAT_AGE;
  }

  private @Nullable Entry touch(MemberRef memberRef, Consumer<Notice> reply) {
    Entry entry = entries.get(memberRef);
    if (entry != null) {
      entry.heardTick = now;
      if (!reply.equals(entry.reply)) {
        moveTo(reply, entry);
      }
    }
    return entry;
  }

  private void moveTo(Consumer<Notice> client, Entry entry) {
    membersByClient.computeIfPresent(
        new MemberLimits.Client(entry.reply, entry.owner),
        (same, count) -> count == 1 ? null : count - 1);
    entry.reply = client;
    if (!client.equals(NO_CLIENT)) {
      membersByClient.merge(new MemberLimits.Client(client, entry.owner), 1, Integer::sum);
    }
  }

  private static void discard(Notice unused) {}

  private Entry newEntry() {
    Entry entry = new Entry();
    entry.knownTick = now;
    entry.heardTick = now;
    entry.committedNanos = loop.nanoTime();
    return entry;
  }
}
