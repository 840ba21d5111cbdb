package dev.keel.broker.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each member of one group reads another thousand topics. */
class ManyTopicsTest {
  private Group group = Group.empty(new GroupName("billing"), Generation.NONE);

  /** It counts allocated bytes, which do not depend on the machine's speed. */
  @Test
  void aJoinDoesNotCostItsTopicsTimesTheGroups() {
    IntStream.range(0, 9).forEach(this::join);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    join(9);

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / 10_000).isLessThan(8_000);
  }

  @Test
  void eachIsFoundByNameAndIdThoughOneIsMadeAgain() {
    join(0);
    var remade = new TopicLayout(new TopicName("t7"), new TopicId(7), 2, KeyRange.cut(1));

    group = group.rebalance(List.of(new GroupChange.Relayout(remade)));

    assertThat(group.subscribedTopics()).hasSize(1000);
    for (SubscribedTopic each : group.subscribedTopics()) {
      assertThat(group.subscribedTopic(each.topic())).containsSame(each);
      assertThat(group.subscribedTopic(each.layout().id())).isSameAs(each);
    }
    assertThat(group.subscribedTopic(layoutOf(7).id())).isNull();
    assertThat(group.subscribedTopic(new TopicName("u"))).isEmpty();
  }

  private void join(int member) {
    var topics =
        IntStream.range(1000 * member, 1000 * member + 1000)
            .mapToObj(i -> new GroupChange.Admit.Subscription(layoutOf(i), StepFunction.ZERO))
            .toList();
    group = group.rebalance(List.of(GroupChange.Admit.of(member, topics, group.generation())));
  }

  private static TopicLayout layoutOf(int i) {
    return new TopicLayout(new TopicName("t" + i), new TopicId(1_000_000 - i), 1, KeyRange.cut(1));
  }
}
