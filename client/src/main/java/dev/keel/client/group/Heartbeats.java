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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps all of a client's members alive, with one message to each broker that coordinates any. */
public final class Heartbeats implements Links.Listener {
  private static final Duration PERIOD = Member.TIMEOUT.dividedBy(5);

  private final Session session;
  private final Map<Seat, Stay> members = new LinkedHashMap<>();
  private @Nullable Timer timer;

  public Heartbeats(Session session) {
    this.session = session;
    session.links().listen(this);
  }

  void add(Stay member) {
    members.put(member.seat(), member);
    if (timer == null) {
      timer = session.loop().every(PERIOD, this::beat);
    }
  }

  void remove(Stay member) {
    members.remove(member.seat());
    if (members.isEmpty() && timer != null) {
      timer.cancel();
      timer = null;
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

  private void beat() {
    Router router = session.router();
    Map<DiskId, List<Heartbeat.Beat>> byCoordinator = new LinkedHashMap<>();
    members.forEach(
        (seat, member) -> {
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
