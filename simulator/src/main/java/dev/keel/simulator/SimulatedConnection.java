package dev.keel.simulator;

import dev.keel.common.Bytes;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Network;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. It has two halves: what the machine does as packets arrive, even while
 * the process is paused, and what the handler then receives on its loop.
 */
final class SimulatedConnection implements Connection {
  private static final Handler DISCARDING_HANDLER =
      new Handler() {
        @Override
        public void onFrame(Bytes frame) {}

        @Override
        public void onClosed() {}
      };

  private record Dialling(SimulatedLoop owner, Packet.Open open) {}

  private final Timeline timeline;
  private final Fabric fabric;
  private final long number;
  private final NetworkCard card;
  private final SimulatedConnection peer;
  private final Pipe out;

  /** The owner, for as long as the machine knows of this connection. */
  private @Nullable SimulatedLoop loop;

  /** Who listens, until the owner has closed or heard of a close. */
  private @Nullable Handler handler;

  /** At the end that dialled, what it takes to do so again. */
  private @Nullable Dialling dialling;

  private @Nullable Bytes firstFrame;
  private boolean closedByOwner;
  private boolean closeSent;
  private long lastSendTurn = -1;
  private long lastReceiveTurn = -1;

  /** Makes both ends. The far one comes to life when an {@link Packet.Open} reaches it. */
  SimulatedConnection(Timeline timeline, Fabric fabric, NetworkCard card, NetworkCard far) {
    this.timeline = timeline;
    this.fabric = fabric;
    this.number = fabric.numberConnection();
    this.card = card;
    this.peer = new SimulatedConnection(timeline, fabric, far, this);
    this.out = new Pipe(timeline, fabric, card, far, peer::receive);
  }

  private SimulatedConnection(
      Timeline timeline, Fabric fabric, NetworkCard card, SimulatedConnection peer) {
    this.timeline = timeline;
    this.fabric = fabric;
    this.number = peer.number;
    this.card = card;
    this.peer = peer;
    this.out = new Pipe(timeline, fabric, card, peer.card, peer::receive);
  }

  void dial(SimulatedLoop owner, Handler listener, Packet.Open open) {
    owner.checkCaller();
    if (owner.isAlive()) {
      owner.spend(owner.machine().networkCost().handshake());
      attach(owner);
      handler = listener;
      dialling = new Dialling(owner, open);
      transmit(open);
    }
  }

  @Override
  public void send(Bytes frame) {
    if (loop != null) {
      loop.checkCaller();
      lastSendTurn = payForPacket(loop, lastSendTurn);
      firstFrame = firstFrame == null ? frame : firstFrame;
      transmit(new Packet.Frame(new Transmission(this, frame)));
    }
  }

  @Override
  public long backlogBytes() {
    return out.backlogBytes();
  }

  @Override
  public void close() {
    handler = null;
    closedByOwner = true;
    if (loop != null) {
      loop.checkCaller();
      timeline.inCallersTime(this::hangUp);
    }
  }

  String machineName() {
    return card.name;
  }

  SimulatedConnection peer() {
    return peer;
  }

  long number() {
    return number;
  }

  void hold(long nanos) {
    out.hold(nanos);
  }

  void repeat(Bytes frame) {
    if (dialling != null && firstFrame != null) {
      var twin = new SimulatedConnection(timeline, fabric, card, peer.card);
      twin.dial(dialling.owner(), DISCARDING_HANDLER, dialling.open());
      twin.send(firstFrame);
      twin.send(frame);
      twin.close();
    }
  }

  boolean leadsTo(NetworkCard other) {
    return peer.card == other;
  }

  /** Closes this end, and lets the other know. */
  void hangUp() {
    detach();
    if (!closeSent) {
      closeSent = true;
      out.dropBacklog();
      out.send(new Packet.Close());
    }
  }

  /** Forgets this end, and tells nobody. */
  void vanish() {
    detach();
    out.dropAll();
  }

  /** Breaks the connection under both ends. */
  void reset() {
    out.dropAll();
    peer.out.dropAll();
    lose();
    peer.lose();
  }

  private void transmit(Packet packet) {
    timeline.inCallersTime(
        () -> {
          if (loop != null) {
            out.send(packet);
          }
        });
  }

  private void receive(Packet packet) {
    switch (packet) {
      case Packet.Open open -> accept(card.acceptorFor(open));
      case Packet.Frame(var sent) -> {
        receive(sent.frame());
        sent.arrive();
      }
      case Packet.Part(int soFarBytes) -> receivePart(soFarBytes);
      case Packet.Close() -> lose();
    }
  }

  private void accept(Network.@Nullable Acceptor acceptor) {
    if (acceptor == null) {
      hangUp();
      return;
    }
    var owner = (SimulatedLoop) acceptor.loop();
    attach(owner);
    owner.enqueue(
        () -> {
          owner.spend(owner.machine().networkCost().handshake());
          Handler accepted = acceptor.accept().apply(this);
          handler = closedByOwner ? null : accepted;
        });
  }

  private void receive(Bytes frame) {
    if (loop == null || frame.length() > Network.MAX_FRAME_BYTES) {
      lose();
      hangUp();
      return;
    }
    var checksum = new CRC32C();
    checksum.update(frame.array(), frame.offset(), frame.length());
    timeline.trace(checksum.getValue());
    SimulatedLoop owner = loop;
    owner.enqueue(() -> deliver(owner, frame));
  }

  private void receivePart(int soFarBytes) {
    if (loop != null) {
      loop.enqueue(
          () -> {
            if (handler != null) {
              handler.onPartOfFrame(soFarBytes);
            }
          });
    }
  }

  private static long payForPacket(SimulatedLoop owner, long lastPaidTurn) {
    if (owner.turn() != lastPaidTurn) {
      owner.spend(owner.machine().networkCost().packet());
    }
    return owner.turn();
  }

  private void deliver(SimulatedLoop owner, Bytes frame) {
    lastReceiveTurn = payForPacket(owner, lastReceiveTurn);
    peer.out.markRead(frame);
    if (handler != null) {
      handler.onFrame(frame);
    }
  }

  private void lose() {
    if (loop != null) {
      loop.enqueue(this::deliverClose);
      detach();
    }
  }

  private void deliverClose() {
    Handler last = handler;
    handler = null;
    if (last != null) {
      last.onClosed();
    }
  }

  private void attach(SimulatedLoop owner) {
    loop = owner;
    card.add(this);
  }

  private void detach() {
    loop = null;
    card.remove(this);
  }
}
