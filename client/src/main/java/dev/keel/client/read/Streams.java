package dev.keel.client.read;

import static java.util.Objects.requireNonNull;

import dev.keel.client.session.Session;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.rpc.Links;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** All of a client's open streams of records, by the numbers that they go by on the wire. */
public final class Streams implements Links.Listener {
  private static final int SHARED_BYTES = 128 << 20;

  private final Session session;
  private final Map<Long, Inflow> open = new LinkedHashMap<>();
  private long lastNumber;

  public Streams(Session session) {
    this.session = session;
    session.links().listen(this);
  }

  /** How far a new stream may run ahead of its application: the less, the more there are. */
  int shareBytes() {
    return SHARED_BYTES / (open.size() + 1);
  }

  long add(Inflow inflow) {
    open.put(++lastNumber, inflow);
    session.links().watch(inflow.source());
    return lastNumber;
  }

  void remove(long number) {
    session.links().unwatch(requireNonNull(open.remove(number)).source());
  }

  @Override
  public void hear(DiskId peer, Notice notice) {
    switch (notice) {
      case Notice.Deliver delivery -> ifOpen(delivery.stream(), inflow -> inflow.receive(delivery));
      case Notice.End(long stream, Failure failure) -> {
        if (failure != null && failure.redirect() != null) {
          session.router().learn(failure.redirect());
        }
        ifOpen(stream, inflow -> inflow.end(failure));
      }
      default -> {}
    }
  }

  private void ifOpen(long number, Consumer<Inflow> action) {
    Inflow inflow = open.get(number);
    if (inflow != null) {
      action.accept(inflow);
    }
  }

  @Override
  public void down(DiskId peer) {
    List<Inflow> cut =
        open.values().stream().filter(inflow -> inflow.source().equals(peer)).toList();
    cut.forEach(inflow -> inflow.end(Inflow.CUT_OFF));
  }
}
