package dev.keel.protocol.cursor;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.codec.MalformedException;
import dev.keel.protocol.codec.WireInput;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a {@link Cursor}, which applications do not see.
 *
 * <p>For each key hash it holds the position of the next record. A key's positions rise for life,
 * and a cursor names no range, segment or broker, so no split, merge or move can make it wrong.
 *
 * @param issuer set if a group's member was given this cursor
 * @param signedEnds vouch for a member's uncommitted positions at whichever gateway it goes on
 */
public record DecodedCursor(
    Map<TopicId, StepFunction> positions,
    DecodedCursor.@Nullable Issuer issuer,
    List<SignedEnd> signedEnds)
    implements Cursor {
  /** In one topic. Reading leaves about a step for each range, so only a forgery has more. */
  public static final int MAX_STEPS = 16 * TopicSettings.MAX_RANGES;

  public static final Failure BEYOND_END =
      Failure.refused(
          ErrorCode.INVALID_CURSOR,
          "The cursor lies beyond the topic's last record: pass one exactly as Keel gave it.");

  public static final Failure TAKEN_BACK =
      Failure.refused(
          ErrorCode.INVALID_CURSOR,
          "The cursor is from records that a restore of the brokers has taken back: start from the time of the backup, or from an earlier cursor.");

  private static final byte VERSION = 1;
  private static final Codec<DecodedCursor> CODEC = Codec.of(DecodedCursor.class);

  public DecodedCursor(
      Map<TopicId, StepFunction> positions, DecodedCursor.@Nullable Issuer issuer) {
    this(positions, issuer, List.of());
  }

  public DecodedCursor(
      Map<TopicId, StepFunction> positions,
      DecodedCursor.@Nullable Issuer issuer,
      List<SignedEnd> signedEnds) {
    positions.forEach(
        (topic, steps) -> {
          requireNonNull(topic);
          requireNonNull(steps);
        });
    this.positions = positions;
    this.issuer = issuer;
    this.signedEnds = signedEnds;
  }

  /**
   * A member's cursor is valid only for keys that the member has owned without a break since that
   * generation.
   */
  public record Issuer(GroupName group, Generation generation, MemberId member) {
    public Issuer {
      requireNonNull(group);
      requireNonNull(generation);
      requireNonNull(member);
    }

    public static Issuer of(MemberRef memberRef, Generation generation) {
      return new Issuer(memberRef.group(), generation, memberRef.member());
    }
  }

  /** Decodes a cursor that an application has passed back. */
  public static DecodedCursor of(Cursor cursor) {
    return cursor instanceof DecodedCursor decoded ? decoded : parse(cursor.toString());
  }

  /** Reads a cursor's text, or throws a {@link KeelException} with {@code INVALID_CURSOR}. */
  public static DecodedCursor parse(String text) {
    try {
      Bytes bytes = Bytes.wrap(Base64.getUrlDecoder().decode(text));
      DecodedCursor cursor =
          CODEC.decode(WireInput.fromClient(bytes.slice(1, bytes.length() - 1 - Integer.BYTES)));
      if (cursor.toString().equals(text)) { // This checks the version and the checksum too.
        return cursor;
      }
      throw damaged();
    } catch (IllegalArgumentException | IndexOutOfBoundsException | MalformedException e) {
      throw damaged();
    }
  }

  private static KeelException damaged() {
    return KeelException.refused(
        ErrorCode.INVALID_CURSOR, "The cursor is damaged: pass one exactly as Keel gave it.");
  }

  /** Positions that came from a client, or a refusal if they are too many to work with. */
  public static Result<StepFunction> bounded(StepFunction positions) {
    return positions.size() <= MAX_STEPS
        ? Result.ok(positions)
        : Result.refused(
            ErrorCode.INVALID_CURSOR,
            "The cursor divides the keys too finely: pass one exactly as Keel gave it.");
  }

  /** The positions from which to start a topic, or a refusal unless it has one for every key. */
  public Result<StepFunction> in(TopicName topic, TopicId id) {
    StepFunction found = positions.get(id);
    if (found == null) {
      return Result.failed(foreignTo(topic));
    }
    return new KeySet(found).equals(KeySet.ALL)
        ? bounded(found)
        : Result.refused(
            ErrorCode.INVALID_CURSOR,
            "That cursor covers only one member's keys: start from the group's committed cursor.");
  }

  /** Which member of {@code group} was given this cursor and when, or a refusal. */
  public Result<Issuer> issuerIn(GroupName group, Generation current) {
    if (issuer == null || !issuer.group().equals(group)) {
      return Result.refused(
          ErrorCode.INVALID_CURSOR,
          "The cursor was not given to a member of group '" + group + "'.");
    }
    return issuer.generation().isAfter(current)
        ? Result.refused(
            ErrorCode.NOT_OWNER,
            "The cursor is later than its group, as after a restore: go on with no cursor.")
        : Result.ok(issuer);
  }

  /** On {@code NOT_OWNER} every client drops its cursor, and goes on from the committed one. */
  public static Failure refusalOfAMember(Failure failedCheck) {
    Failure refusal = failedCheck.withOutcome(Outcome.REFUSED);
    return refusal.equals(TAKEN_BACK)
        ? Failure.refused(
            ErrorCode.NOT_OWNER,
            "The cursor is from records that a restore of the brokers has taken back: go on with no cursor.")
        : refusal;
  }

  /** The refusal of a cursor that says nothing of this topic. */
  public static Failure foreignTo(TopicName topic) {
    return Failure.refused(
        ErrorCode.INVALID_CURSOR,
        "The cursor belongs to another topic than '"
            + topic
            + "', or to an earlier one of that name.");
  }

  /** URL-safe text: a version, the cursor, and a checksum of both. */
  @Override
  public String toString() {
    Bytes body = CODEC.encode(this);
    ByteBuffer bytes =
        ByteBuffer.allocate(1 + body.length() + Integer.BYTES).put(VERSION).put(body.buffer());
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 0, bytes.position());
    bytes.putInt((int) checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
  }
}
