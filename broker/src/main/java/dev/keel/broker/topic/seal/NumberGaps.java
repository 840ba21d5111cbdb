package dev.keel.broker.topic.seal;

import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.segment.TopicId;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Keeps a topic from giving two segments one number, as {@link RestoreGap} does for positions. A
 * rollback that takes back Raft entries leaves no trace in the log, but the history that follows
 * begins with a new leader. So each leader numbers the segments of the topics that it has inherited
 * from a long and random way ahead.
 */
final class NumberGaps {

  /** A gap is at most this part of the room left: 2^27 at first, and half that after 5,700. */
  private static final int PARTS = 4096;

  private final Map<TopicId, Long> lowestNumbers = new HashMap<>();

  NumberGaps(Collection<Topic> inherited, RandomGenerator random) {
    for (Topic topic : inherited) {
      long next = topic.nextNumber();
      long longest = Math.max(1, topic.numbersToSpare() / PARTS);
      lowestNumbers.put(topic.id(), next + 1 + random.nextLong(longest));
    }
  }

  /** Zero for a topic that this leader has made, since no other history has its id. */
  long lowestNumberOf(Topic topic) {
    return lowestNumbers.getOrDefault(topic.id(), 0L);
  }
}
