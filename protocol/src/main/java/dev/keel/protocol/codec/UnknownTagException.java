package dev.keel.protocol.codec;

/** A variant or an enum constant that this build does not have, as a later build might send. */
public final class UnknownTagException extends MalformedException {
  UnknownTagException(String message) {
    super(message);
  }
}
