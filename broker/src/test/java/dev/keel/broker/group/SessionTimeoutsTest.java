package dev.keel.broker.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.broker.group.state.MissedHeartbeatRecord;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.simulator.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a member of the client library costs the log of a leader that starts from a snapshot. */
class SessionTimeoutsTest {
  private static final Generation FIRST = Generation.NONE.next();
  private static final MemberRef MEMBER =
      new MemberRef(new GroupName("billing"), new MemberId(FIRST, 7));

  private SessionTimeouts sessionTimeouts;

  @BeforeEach
  void takeOver() {
    TopicLayout layout =
        new TopicLayout(new TopicName("arrivals"), new TopicId(1), 1, KeyRange.cut(1));
    var join =
        GroupChange.Admit.of(
            7,
            List.of(new GroupChange.Admit.Subscription(layout, StepFunction.ZERO)),
            Generation.NONE);
    GroupStateMachine groups = new GroupStateMachine();
    groups.apply(new GroupCommand.Rebalance(MEMBER.group(), List.of(join)), new Term(1));
    groups.apply(
        new GroupCommand.RecordMissedHeartbeat(new MissedHeartbeatRecord.Periodic(MEMBER)),
        new Term(1));
    GroupStateMachine restored = new GroupStateMachine();
    groups.save(restored::restore);
    sessionTimeouts =
        new SessionTimeouts(new World(1).addMachine("b1").start().newLoop("control"), restored);
  }

  @Test
  void aMemberHasOneHeartbeatPeriodToFindTheNewLeaderBeforeItIsRecordedOverdue() {
    assertThat(changesIn(SessionTicks.MISSED_HEARTBEAT - 1)).isEmpty();

    assertThat(changesIn(1))
        .containsExactly(
            new MissedHeartbeatRecord.Overdue(MEMBER, -SessionTicks.ASSUMED_HEARTBEAT_AGE));
  }

  @Test
  void heartbeatsThatComeOnTimeCostNothing() {
    for (int beats = 0; beats < 10; beats++) {
      sessionTimeouts.keepAlive(new Heartbeat.Beat(MEMBER, FIRST), notice -> {});

      assertThat(changesIn(SessionTicks.MISSED_HEARTBEAT - 1)).isEmpty();
    }
  }

  private List<MissedHeartbeatRecord> changesIn(long ticks) {
    List<MissedHeartbeatRecord> changes = new ArrayList<>();
    for (int tick = 0; tick < ticks; tick++) {
      sessionTimeouts.tick(group -> false);
      sessionTimeouts.forEachChange(changes::add);
    }
    return changes;
  }
}
