package dev.keel.client.internal.produce;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.protocol.cluster.DiskId;
import java.util.HashMap;
import java.util.Map;

/** A client's {@link InFlightWindow} for each broker, which all its producers share. */
public final class InFlightWindows {
  private final ClientSession session;
  private final Map<DiskId, InFlightWindow> byBroker = new HashMap<>();

  public InFlightWindows(ClientSession session) {
    this.session = session;
  }

  InFlightWindow to(DiskId broker) {
    return byBroker.computeIfAbsent(broker, unused -> new InFlightWindow(session, broker));
  }
}
