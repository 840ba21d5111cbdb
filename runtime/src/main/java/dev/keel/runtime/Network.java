package dev.keel.runtime;

import dev.keel.protocol.cluster.Address;
import java.util.Map;
import java.util.function.Function;

/** Ordered, reliable streams of frames, as TCP gives: a frame is lost only with its connection. */
public interface Network {
  /** The longest frame. A connection that announces a longer one is closed. */
  int MAX_FRAME_BYTES = 16 << 20;

  /** Serves the incoming connections of one plane, on {@code loop}. */
  record Acceptor(Loop loop, Function<Connection, Connection.Handler> accept) {}

  /**
   * Takes connections at {@code address} for as long as the host runs. Any thread may call this.
   *
   * @throws java.io.UncheckedIOException with a plain sentence, if the address cannot be bound
   */
  void listen(Address address, Map<Plane, Acceptor> acceptors);

  /**
   * Begins to connect, from {@code loop}, which then owns the connection. Frames may be sent at
   * once. A failure to connect is reported, later, as a close.
   */
  Connection connect(Loop loop, Address address, Plane plane, Connection.Handler handler);
}
