package dev.keel.broker.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.Groups;
import dev.keel.broker.group.state.SilenceNote;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.Layout;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.simulator.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a member of the client library costs the log of a leader that starts from a snapshot. */
class AttendanceTest {
  private static final Generation FIRST = Generation.NONE.next();
  private static final Seat SEAT = new Seat(new GroupName("billing"), new MemberId(FIRST, 7));

  private Attendance attendance;

  @BeforeEach
  void takeOver() {
    Layout layout = new Layout(new TopicName("arrivals"), new TopicId(1), 1, KeyRange.cut(1));
    var join =
        GroupChange.Admit.of(7, List.of(new GroupChange.Admit.Subscription(layout, Steps.ZERO)));
    Groups groups = new Groups();
    groups.apply(new GroupCommand.Rebalance(SEAT.group(), List.of(join)), new Term(1));
    groups.apply(new GroupCommand.NoteSilence(new SilenceNote.Periodic(SEAT)), new Term(1));
    Groups restored = new Groups();
    groups.save(restored::restore);
    attendance = new Attendance(new World(1).addMachine("b1").start().newLoop("control"), restored);
  }

  @Test
  void itHasAPeriodToFindTheNewLeaderBeforeItsSilenceIsRecorded() {
    assertThat(notesIn(SessionTicks.MISSED_HEARTBEAT - 1)).isEmpty();

    assertThat(notesIn(1))
        .containsExactly(new SilenceNote.Silent(SEAT, -SessionTicks.ASSUMED_SILENCE));
  }

  @Test
  void heartbeatsThatComeOnTimeCostNothing() {
    for (int beats = 0; beats < 10; beats++) {
      attendance.hear(new Heartbeat.Beat(SEAT, FIRST), notice -> {});

      assertThat(notesIn(SessionTicks.MISSED_HEARTBEAT - 1)).isEmpty();
    }
  }

  private List<SilenceNote> notesIn(long ticks) {
    List<SilenceNote> notes = new ArrayList<>();
    for (int tick = 0; tick < ticks; tick++) {
      attendance.tick(group -> false);
      attendance.forEachChange(notes::add);
    }
    return notes;
  }
}
