package dev.keel.client.internal.group;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Timer;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all of a client's members alive. Each coordinator is sent one heartbeat for all the members
 * that it has.
 */
public final class Heartbeats implements ConnectionPool.Listener {
  private static final Duration PERIOD = Member.HEARTBEAT_PERIOD;

  /** By then other requests have mostly found the new coordinators, and no member need ask. */
  private static final Duration AFTER_A_LOSS = Duration.ofMillis(200);

  private final ClientSession session;

  private final Map<MemberRef, MemberSession> members = new LinkedHashMap<>();

  /**
   * Members whose coordinator has just been found. It can nudge them once it has heard from them.
   */
  private final Set<MemberSession> rehomed = new LinkedHashSet<>();

  private final Deferred following;
  private final Deferred greeting;

  /** A member that holds no keys has no stream to miss its coordinator by. */
  private List<DiskId> watched = List.of();

  private @Nullable Timer timer;

  public Heartbeats(ClientSession session) {
    this.session = session;

    this.following = new Deferred(session.loop(), this::followTerms);
    this.greeting = new Deferred(session.loop(), this::greetCoordinators);
    session.connections().listen(this);
    session.router().onNewTerm(following::request);
  }

  void add(MemberSession member) {
    members.put(member.memberRef(), member);
    if (timer == null) {
      timer = session.loop().every(PERIOD, this::beatAll);
    }
  }

  void remove(MemberSession member) {
    members.remove(member.memberRef());
    rehomed.remove(member);
    if (members.isEmpty() && timer != null) {
      timer.cancel();
      timer = null;
      watch(List.of());
    }
  }

  @Override
  public void hear(DiskId peer, Notice notice) {
    if (notice instanceof Notice.AssignmentChanged(var memberRef, var successor)) {
      if (successor != null) {
        session.router().learn(successor);
      }
      sync(memberRef);
    }
  }

  @Override
  public void down(DiskId peer) {

    List<MemberSession> orphans =
        members.values().stream().filter(member -> peer.equals(member.lastCoordinator())).toList();
    if (!orphans.isEmpty()) {
      session
          .loop()
          .schedule(
              AFTER_A_LOSS,
              () ->
                  orphans.stream()
                      .filter(member -> peer.equals(member.lastCoordinator()))
                      .forEach(this::findCoordinator));
    }
  }

  private void followTerms() {
    members.values().stream().filter(MemberSession::followTerm).forEach(this::rehome);
  }

  private void findCoordinator(MemberSession member) {
    session.router().find(member.vnode(), PERIOD, () -> rehome(member));
  }

  private void rehome(MemberSession member) {
    if (member.equals(members.get(member.memberRef()))) {
      rehomed.add(member);
      greeting.request();
    }
  }

  private void greetCoordinators() {
    List<MemberSession> these = List.copyOf(rehomed);
    rehomed.clear();
    byCoordinator(these).forEach(this::send);
  }

  private void beatAll() {
    List.copyOf(members.values()).forEach(MemberSession::beforeHeartbeat);
    Map<DiskId, List<Heartbeat.Beat>> due = byCoordinator(members.values());
    watch(List.copyOf(due.keySet()));
    due.forEach(this::send);
  }

  private void watch(List<DiskId> coordinators) {
    coordinators.forEach(session.connections()::watch);
    watched.forEach(session.connections()::unwatch);
    watched = coordinators;
  }

  /** A member whose coordinator is not known has its heartbeat once that has been found. */
  private Map<DiskId, List<Heartbeat.Beat>> byCoordinator(Collection<MemberSession> these) {
    Map<DiskId, List<Heartbeat.Beat>> byCoordinator = new LinkedHashMap<>();
    for (MemberSession member : these) {
      DiskId coordinator = session.router().leaderOf(member.vnode());
      if (coordinator == null) {
        findCoordinator(member);
      } else {
        byCoordinator
            .computeIfAbsent(coordinator, unused -> new ArrayList<>())
            .add(member.nextBeat());
      }
    }
    return byCoordinator;
  }

  private void send(DiskId coordinator, List<Heartbeat.Beat> beats) {
    for (int from = 0; from < beats.size(); from += Heartbeat.MAX_BEATS) {
      sendOne(coordinator, beats.subList(from, Math.min(from + Heartbeat.MAX_BEATS, beats.size())));
    }
  }

  private void sendOne(DiskId coordinator, List<Heartbeat.Beat> beats) {
    long sentNanos = session.loop().nanoTime();
    session
        .connections()
        .call(
            coordinator,
            new Heartbeat(beats),
            Callback.of(
                behind -> answered(beats, behind, sentNanos),
                failure -> unanswered(coordinator, beats)));
  }

  private void answered(List<Heartbeat.Beat> beats, Heartbeat.Behind behind, long sentNanos) {
    Set<MemberRef> unconfirmed = new LinkedHashSet<>(behind.memberRefs());
    for (Heartbeat.Beat beat : beats) {
      MemberSession member = members.get(beat.memberRef());
      if (member != null && !unconfirmed.contains(beat.memberRef())) {
        member.confirm(sentNanos);
      }
    }
    unconfirmed.forEach(this::sync);
  }

  /** The loss of a link is seen to for all its members together. */
  private void unanswered(DiskId coordinator, List<Heartbeat.Beat> beats) {
    if (!session.connections().isDown(coordinator)) {
      beats.forEach(beat -> sync(beat.memberRef()));
    }
  }

  private void sync(MemberRef memberRef) {
    MemberSession member = members.get(memberRef);
    if (member != null) {
      member.sync();
    }
  }
}
