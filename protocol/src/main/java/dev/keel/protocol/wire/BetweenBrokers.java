package dev.keel.protocol.wire;

/** Marks the requests and notices that a client may not send. */
public interface BetweenBrokers {}
