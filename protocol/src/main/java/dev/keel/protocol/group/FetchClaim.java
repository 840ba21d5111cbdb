package dev.keel.protocol.group;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.segment.TopicId;
import org.jspecify.annotations.Nullable;

/**
 * A broker's request to the coordinator, to confirm that a member may be sent records of these keys
 * now.
 *
 * @param active the range of the segment, if that is still being written
 */
public record FetchClaim(
    MemberRef memberRef,
    FencingToken token,
    TopicId topic,
    KeySet keys,
    @Nullable KeyRange active) {}
