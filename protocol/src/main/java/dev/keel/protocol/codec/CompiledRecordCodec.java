package dev.keel.protocol.codec;

/**
 * The code that {@link RecordCompiler} writes for one type of record. It lives in that record's
 * package, which is the only reason why this, and what it calls, is public.
 */
public interface CompiledRecordCodec {
  /** Writes a message's components under their own numbers, or a wrapper's under {@code field}. */
  void write(WireOutput out, int field, Object record);

  /** Goes through the canonical constructor, whose checks therefore guard all that is decoded. */
  Object read(WireInput in);

  /** What to throw in place of a constructor's refusal. */
  static MalformedException invalid(RuntimeException refusal, String type) {
    return new MalformedException("Not a valid " + type + ": " + refusal.getMessage(), refusal);
  }
}
