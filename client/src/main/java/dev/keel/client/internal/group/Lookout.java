package dev.keel.client.internal.group;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.runtime.Timer;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one broker through which a client repeats its heartbeats, and which watches the client's
 * other brokers for it. Only the lookout itself need then send signs of life.
 */
final class Lookout implements ConnectionPool.Listener {
  /** The fewer brokers serve, the less they have to say to each other. */
  private static final int CANDIDATES = 4;

  /** Short enough that no coordinator takes a member to have missed a heartbeat. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final ClientSession session;
  private final ConnectionPool connections;
  private @Nullable DiskId chosen;
  private List<DiskId> vouchedFor = List.of();

  Lookout(ClientSession session) {
    this.session = session;
    this.connections = session.connections();
    connections.listen(this);
  }

  /** Has coordinators renew their tickets. {@code missed} soon hears of each that may not have. */
  void pulse(Map<DiskId, Long> tickets, Consumer<DiskId> missed) {
    Set<DiskId> unsure = new LinkedHashSet<>(tickets.keySet());
    Runnable fallBack =
        () -> {
          unsure.forEach(missed);
          unsure.clear();
        };
    List<DiskId> watched = connections.watched();
    DiskId lookout = chooseAmong(watched);
    if (lookout == null) {
      fallBack.run();
      return;
    }
    Map<DiskId, Long> all = new LinkedHashMap<>(tickets);
    watched.forEach(broker -> all.putIfAbsent(broker, Heartbeat.NO_TICKET));
    Timer limit = session.loop().schedule(PATIENCE, fallBack);
    connections.call(
        lookout,
        new DataRequest.Pulse(all),
        result -> {
          limit.cancel();
          if (result instanceof Result.Ok<DataRequest.Pulse.Echo>(var echo)
              && lookout.equals(chosen)) {
            echo.renewed().forEach(unsure::remove);
            rely(echo.alive().stream().filter(broker -> !broker.equals(lookout)).toList());
          }
          fallBack.run();
        });
  }

  void dismiss() {
    if (chosen != null) {
      connections.unwatch(chosen);
      chosen = null;
      rely(List.of());
    }
  }

  @Override
  public void down(DiskId peer) {
    if (peer.equals(chosen)) {
      dismiss();
    }
  }

  @Override
  public void hear(DiskId peer, Notice notice) {
    if (notice instanceof Notice.Late(var broker)) {
      connections.doubt(broker);
    }
  }

  /** A client with a single broker has nothing to gain. */
  private @Nullable DiskId chooseAmong(List<DiskId> brokers) {
    if (chosen == null && brokers.size() > 1) {
      List<DiskId> candidates =
          brokers.stream()
              .sorted(Comparator.comparingLong(DiskId::value))
              .limit(CANDIDATES)
              .toList();
      chosen = candidates.get(session.loop().random().nextInt(candidates.size()));
      connections.watch(chosen);
    }
    return chosen;
  }

  private void rely(List<DiskId> alive) {
    vouchedFor.stream()
        .filter(broker -> !alive.contains(broker))
        .forEach(broker -> connections.vouchFor(broker, Duration.ZERO));
    vouchedFor = alive;
    vouchedFor.forEach(broker -> connections.vouchFor(broker, DataRequest.Pulse.VOUCHER));
  }
}
