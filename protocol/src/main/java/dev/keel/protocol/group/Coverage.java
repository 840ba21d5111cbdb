package dev.keel.protocol.group;

import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.Tag;
import dev.keel.protocol.result.Failure;

/**
 * Whether a member had committed a cursor's positions by the time that it lost those keys. No
 * commit can move them on that member's behalf any more, so the answer decides who bills the
 * records.
 */
public enum Coverage {
  @Tag(0)
  COMMITTED,
  @Tag(1)
  UNCOMMITTED,
  /** The group is past the positions or gone, and cannot tell whose commit took it there. */
  @Tag(2)
  UNCERTAIN;

  /**
   * The failure of a commit that cannot be applied. It is a refusal only if no earlier copy of the
   * commit can have taken effect, since a caller that is refused does not bill.
   */
  public Failure toFailure(ErrorCode code, String cause) {
    return switch (this) {
      case UNCOMMITTED ->
          Failure.refused(
              code,
              cause
                  + ": drop the uncommitted records, which will be delivered again, and go on without this cursor.");
      case COMMITTED ->
          Failure.unknown(
              code,
              cause + ": its own member had committed that far, so go on without this cursor.");
      case UNCERTAIN ->
          Failure.unknown(
              code,
              cause + ": an earlier commit may have covered it, so go on without this cursor.");
    };
  }

  /** For a commit with a stale token, which may be the resend of one that took effect. */
  public Failure staleToken(Failure refusal) {
    return this == UNCOMMITTED ? refusal : refusal.withOutcome(Outcome.UNKNOWN);
  }

  /** For a cursor that names keys which the member presenting it has not held ever since. */
  public Failure notOwner() {
    return toFailure(
        ErrorCode.NOT_OWNER, "The cursor covers keys that this member has released or never held");
  }

  public Failure unknownMember() {
    return toFailure(
        ErrorCode.UNKNOWN_MEMBER,
        "The member that was given the cursor has left or timed out, and must join again");
  }
}
