package dev.keel.broker.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AssignorTest {
  private static final TopicName ARRIVALS = new TopicName("arrivals");
  private static final int RANGES = 1024;

  /** It counts allocated bytes, which do not depend on the machine's speed. */
  @Test
  void aRebalanceDoesNotCostRangesTimesMembers() {
    var layout = new TopicLayout(ARRIVALS, new TopicId(1), 1, KeyRange.cut(RANGES));
    var topics = List.of(SubscribedTopic.from(layout, StepFunction.ZERO));
    var nothing = List.of(new OwnedKeys(ARRIVALS, StepFunction.NONE, KeySet.NONE));
    List<Member> newcomers =
        IntStream.range(0, RANGES)
            .mapToObj(i -> new Member(new MemberId(Generation.NONE, i), nothing))
            .toList();
    List<Member> settled = Assignor.assign(newcomers, topics, Generation.NONE.next());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    List<Member> again = Assignor.assign(settled, topics, Generation.NONE.next().next());

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / RANGES).isLessThan(8_000);
    assertThat(again).isEqualTo(settled);
  }

  @Test
  void norRangesTimesTheSetsOfSubscribers() {
    List<SubscribedTopic> topics =
        IntStream.range(1, 512)
            .mapToObj(
                i -> new TopicLayout(new TopicName("t" + i), new TopicId(i), 1, KeyRange.cut(32)))
            .map(layout -> SubscribedTopic.from(layout, StepFunction.ZERO))
            .toList();
    List<Member> members = IntStream.range(0, 9).mapToObj(bit -> readerOf(topics, bit)).toList();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    var unused = Assignor.assign(members, topics, Generation.NONE.next());

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / (511 * 32)).isLessThan(4_000);
  }

  /** Of the topics whose ids have that bit. */
  private static Member readerOf(List<SubscribedTopic> topics, int bit) {
    return new Member(
        new MemberId(Generation.NONE, bit),
        topics.stream()
            .filter(topic -> (topic.layout().id().value() >> bit & 1) == 1)
            .map(topic -> new OwnedKeys(topic.topic(), StepFunction.NONE, KeySet.NONE))
            .toList());
  }
}
