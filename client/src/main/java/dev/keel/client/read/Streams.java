package dev.keel.client.read;

import static java.util.Objects.requireNonNull;

import dev.keel.client.session.Session;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.rpc.Links;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All of a client's open streams of records, by the numbers that they go by on the wire. */
public final class Streams implements Links.Listener {
  private static final int SHARED_BYTES = 128 << 20;

  private final Session session;

  /** Each is given a number whose low bits name a free slot, so finding it takes one look. */
  private @Nullable Inflow[] slots = new Inflow[8];

  private int count;
  private long lastNumber;

  public Streams(Session session) {
    this.session = session;
    session.links().listen(this);
  }

  /** How far a new stream may run ahead of its application: the less, the more there are. */
  int shareBytes() {
    return SHARED_BYTES / (count + 1);
  }

  long add(Inflow inflow) {
    if (2 * ++count > slots.length) {
      List<Inflow> all = all().toList();
      slots = new Inflow[2 * slots.length];
      all.forEach(each -> slots[slotOf(each.number())] = each);
    }
    do {
      lastNumber++;
    } while (slots[slotOf(lastNumber)] != null);
    slots[slotOf(lastNumber)] = inflow;
    session.links().watch(inflow.source());
    return lastNumber;
  }

  void remove(long number) {
    session.links().unwatch(requireNonNull(slots[slotOf(number)]).source());
    slots[slotOf(number)] = null;
    count--;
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
    Inflow inflow = slots[slotOf(number)];
    if (inflow != null && inflow.number() == number) {
      action.accept(inflow);
    }
  }

  @Override
  public void down(DiskId peer) {
    List<Inflow> cut = all().filter(inflow -> inflow.source().equals(peer)).toList();
    cut.forEach(inflow -> inflow.end(Inflow.CUT_OFF));
  }

  private Stream<Inflow> all() {
    return Arrays.stream(slots).filter(Objects::nonNull);
  }

  private int slotOf(long number) {
    return (int) number & (slots.length - 1);
  }
}
