package dev.keel.protocol.codec;

/** Bytes that are not the encoding of any value of the expected type. */
public sealed class MalformedException extends RuntimeException permits UnknownTagException {
  public MalformedException(String message) {
    super(message);
  }

  public MalformedException(String message, Throwable cause) {
    super(message, cause);
  }
}
