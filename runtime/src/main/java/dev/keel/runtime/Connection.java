package dev.keel.runtime;

import dev.keel.common.Bytes;

/** One end of a stream of frames. It is used only on the loop that owns it. */
public interface Connection {
  /** Receives a connection's frames, on its loop, and never from inside a call to it. */
  interface Handler {
    /** The frame's bytes are the handler's to keep. */
    void onFrame(Bytes frame);

    /** Bytes have come that do not yet make a frame, of which there are now {@code soFarBytes}. */
    default void onPartOfFrame(int soFarBytes) {}

    /** The other end closed or could not be reached. Nothing follows. */
    void onClosed();
  }

  /** The other end's address, for logs. */
  default String remoteAddress() {
    return "an unknown address";
  }

  /** Queues a frame. All of a turn's frames leave together. Does nothing once closed. */
  void send(Bytes frame);

  /** How many bytes are queued and not yet taken by the network. It may fall at any moment. */
  long backlogBytes();

  /**
   * Whether this connection came in over TLS, from a peer that did not prove itself a broker.
   * Without TLS nobody can prove it, and this is false.
   */
  default boolean lacksBrokerCertificate() {
    return false;
  }

  /**
   * Ends an incoming connection's handshake, without which it is soon closed. Returns false, and
   * closes it, if it is a client's and the listener has no room. A broker is always admitted.
   *
   * @param token tells apart the access tokens of the clients behind one address
   */
  default boolean establish(boolean fromBroker, String token) {
    return true;
  }

  /**
   * Closes, after handing the network what it will take at once. The handler is not called again.
   */
  void close();
}
