package dev.keel.simulator;

import dev.keel.common.Bytes;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** One direction of a connection. Packets keep their order, and wait while the path is cut. */
final class Pipe {
  /** How much the network takes from a sender before the receiver has read any. */
  private static final long BUFFER_BYTES = 256 << 10;

  /** On a slow line, the receiver hears this often of a frame that is on its way. */
  private static final long PART_NANOS = 20_000_000;

  private record InFlight(Packet packet, long arrivalNanos) {}

  private final Timeline timeline;
  private final Fabric fabric;
  private final NetworkCard from;
  private final NetworkCard to;
  private final Consumer<Packet> receiver;
  private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>(2);
  private long unreadBytes;
  private long heldUntilNanos;
  private long busyUntilNanos;

  Pipe(
      Timeline timeline,
      Fabric fabric,
      NetworkCard from,
      NetworkCard to,
      Consumer<Packet> receiver) {
    this.timeline = timeline;
    this.fabric = fabric;
    this.from = from;
    this.to = to;
    this.receiver = receiver;
  }

  void send(Packet packet) {
    if (packet instanceof Packet.Frame(var sent)) {
      fabric.show(sent);
      from.countSent(sent.frame());
      unreadBytes += sent.frame().length();
      occupyLine(sent.frame().length());
    }
    arriveAt(Math.max(busyUntilNanos, drawArrivalNanos()), packet);
  }

  private void occupyLine(int bytes) {
    long takesNanos = from.nanosToSend(bytes, to);
    long startNanos = Math.max(busyUntilNanos, timeline.nowNanos());
    for (long nanos = PART_NANOS; nanos < takesNanos; nanos += PART_NANOS) {
      arriveAt(startNanos + nanos, new Packet.Part((int) (bytes * nanos / takesNanos)));
    }
    busyUntilNanos = startNanos + takesNanos;
  }

  private void arriveAt(long arrivalNanos, Packet packet) {
    inFlight.add(new InFlight(packet, arrivalNanos));
    timeline.at(arrivalNanos, this::deliver);
  }

  void hold(long nanos) {
    heldUntilNanos = Math.max(heldUntilNanos, timeline.nowNanos() + nanos);
  }

  void retry() {
    timeline.at(drawArrivalNanos(), this::deliver);
  }

  void markRead(Bytes frame) {
    unreadBytes -= frame.length();
  }

  long backlogBytes() {
    return Math.max(0, unreadBytes - BUFFER_BYTES);
  }

  /** Loses the frames that the network has not taken whole. */
  void dropBacklog() {
    while (backlogBytes() > 0
        && !inFlight.isEmpty()
        && inFlight.getLast().packet() instanceof Packet.Frame(var sent)) {
      inFlight.removeLast();
      unreadBytes -= sent.frame().length();
    }
  }

  void dropAll() {
    inFlight.clear();
  }

  private long drawArrivalNanos() {
    return Math.max(timeline.nowNanos(), heldUntilNanos) + from.drawDelayNanos(to);
  }

  private void deliver() {
    while (!inFlight.isEmpty() && inFlight.getFirst().arrivalNanos() <= timeline.nowNanos()) {
      if (!from.reaches(to) || from.drops(inFlight.getFirst().packet(), to)) {
        fabric.stall(this);
        return;
      }
      receiver.accept(inFlight.remove().packet());
    }
  }
}
