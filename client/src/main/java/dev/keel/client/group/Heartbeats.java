package dev.keel.client.group;

import dev.keel.client.session.Session;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.runtime.Timer;
import dev.keel.runtime.rpc.Links;
import dev.keel.runtime.rpc.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps all of a client's members alive, with one message to each broker that coordinates any. */
public final class Heartbeats implements Links.Listener {
  private static final Duration PERIOD = Member.TIMEOUT.dividedBy(5);

  /** By then other requests have mostly found the new coordinators, and no member need ask. */
  private static final Duration AFTER_A_LOSS = Duration.ofMillis(200);

  private final Session session;
  private final Map<Seat, Stay> members = new LinkedHashMap<>();

  /** The coordinators of members that hold no keys, and so have no stream to miss them by. */
  private List<DiskId> watched = List.of();

  private @Nullable Timer timer;

  public Heartbeats(Session session) {
    this.session = session;
    session.links().listen(this);
  }

  void add(Stay member) {
    members.put(member.seat(), member);
    if (timer == null) {
      timer = session.loop().every(PERIOD, this::beatAll);
    }
  }

  void remove(Stay member) {
    members.remove(member.seat());
    if (members.isEmpty() && timer != null) {
      timer.cancel();
      timer = null;
      watch(List.of());
    }
  }

  @Override
  public void hear(DiskId peer, Notice notice) {
    if (notice instanceof Notice.Nudge(var seat, var successor)) {
      if (successor != null) {
        session.router().learn(successor);
      }
      sync(seat);
    }
  }

  /** A new coordinator can nudge a member only once it has heard from it. */
  @Override
  public void down(DiskId peer) {
    List<Stay> orphans =
        members.values().stream().filter(member -> peer.equals(member.lastCoordinator())).toList();
    if (!orphans.isEmpty()) {
      session.loop().schedule(AFTER_A_LOSS, () -> beat(orphans));
    }
  }

  private void beatAll() {
    beat(members.values());
    watch(
        members.values().stream()
            .filter(Stay::isIdle)
            .map(Stay::lastCoordinator)
            .filter(Objects::nonNull)
            .distinct()
            .toList());
  }

  private void watch(List<DiskId> coordinators) {
    coordinators.forEach(session.links()::watch);
    watched.forEach(session.links()::unwatch);
    watched = coordinators;
  }

  private void beat(Collection<Stay> these) {
    Router router = session.router();
    Map<DiskId, List<Heartbeat.Beat>> byCoordinator = new LinkedHashMap<>();
    these.forEach(
        member -> {
          Seat seat = member.seat();
          DiskId coordinator = router.leaderOf(router.ring().ownerOf(seat.group().value()));
          if (coordinator == null) {
            member.sync();
          } else {
            byCoordinator
                .computeIfAbsent(coordinator, unused -> new ArrayList<>())
                .add(new Heartbeat.Beat(seat, member.assignment().token().generation()));
          }
        });
    byCoordinator.forEach(
        (coordinator, beats) ->
            session
                .links()
                .call(
                    coordinator,
                    new Heartbeat(beats),
                    Callback.of(
                        behind -> behind.seats().forEach(this::sync),
                        failure -> beats.forEach(beat -> sync(beat.seat())))));
  }

  private void sync(Seat seat) {
    Stay member = members.get(seat);
    if (member != null) {
      member.sync();
    }
  }
}
