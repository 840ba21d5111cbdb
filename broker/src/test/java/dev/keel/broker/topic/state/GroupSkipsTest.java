package dev.keel.broker.topic.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.vnode.VnodeState;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupSkipsTest {
  private final VnodeState state = new VnodeState(MetadataSettings.DEFAULT, () -> {});

  @Test
  void aSnapshotKeepsWhatHasExpiredSinceASkip() {
    var name = new TopicName("arrivals");
    var placement =
        new Placement(new DiskId(1), new Boot(1), List.of(new DiskId(2), new DiskId(3)));
    state
        .topics()
        .apply(
            new TopicCommand.Create(
                name, new TopicId(1), TopicSettings.DEFAULT, List.of(placement), 0, null));
    state.topics().apply(new TopicCommand.SkipForGroup(name, new GroupName("billing")));
    Floor expired = Floor.exactly(StepFunction.flat(7));
    topic().expire(List.of(), expired);
    long bytes = topic().skipBytes();

    state.restore(state.snapshot());

    assertThat(topic().gaps().skips().withoutGaps()).isEqualTo(expired);
    assertThat(topic().skipBytes()).isPositive().isEqualTo(bytes);
  }

  private Topic topic() {
    return state.topics().all().iterator().next();
  }
}
