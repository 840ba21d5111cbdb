package dev.keel.protocol.group;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import java.util.HexFormat;

/**
 * Identifies one member session in a group. The client draws the nonce, so that a repeated join is
 * harmless; the generation makes sure that a late copy of a join can never bring back a member that
 * has left.
 */
public record MemberId(Generation joined, long nonce) implements Comparable<MemberId> {
  public MemberId {
    requireNonNull(joined);
  }

  /** Reads what {@link #toString} wrote. */
  public static MemberId parse(String text) {
    if (!text.matches("\\d{1,18}-[0-9a-f]{16}")) {
      throw KeelException.refused(
          ErrorCode.UNKNOWN_MEMBER, "That is not a member's id: join the group to get one.");
    }
    String[] parts = text.split("-", 2);
    return new MemberId(
        new Generation(Long.parseLong(parts[0])), HexFormat.fromHexDigitsToLong(parts[1]));
  }

  @Override
  public String toString() {
    return joined.value() + "-" + HexFormat.of().toHexDigits(nonce);
  }

  @Override
  public int compareTo(MemberId other) {
    int byGeneration = Long.compare(joined.value(), other.joined.value());
    return byGeneration != 0 ? byGeneration : Long.compare(nonce, other.nonce);
  }
}
