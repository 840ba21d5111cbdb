package dev.keel.client.produce;

import dev.keel.client.session.Session;
import dev.keel.protocol.cluster.DiskId;
import java.util.HashMap;
import java.util.Map;

/** A client's {@link Throttle} for each broker, which all its producers share. */
public final class Throttles {
  private final Session session;
  private final Map<DiskId, Throttle> byBroker = new HashMap<>();

  public Throttles(Session session) {
    this.session = session;
  }

  Throttle to(DiskId broker) {
    return byBroker.computeIfAbsent(broker, unused -> new Throttle(session, broker));
  }
}
