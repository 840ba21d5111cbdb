package dev.keel.lab.cluster.scenario.reading;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.Cursor;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.StepFunction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator checks a commit by the writer's signature, and so need not reach the writer. */
class SignedEndTest extends PermitFixture {

  @Test
  void aCommitWaitsForNeitherTheWriterNorTheTopicsLeader() {
    Cursor cursor = cursorAfterARecord();
    cluster
        .world()
        .partition(
            List.of(coordinator.machine()),
            List.of(writer.machine(), cluster.leaderFor(topic).machine()));

    var commit = calls.commit(holder, token, cursor, false);
    cluster.runFor(A_WHILE);

    assertThat(commit).isCompleted();
  }

  /** The new gateways have the offline range's signed end only from the cursor. */
  @ParameterizedTest(name = "replica {0} survives")
  @ValueSource(ints = {0, 2})
  void anOfflineRangeHoldsUpNoOtherKeysOfAMemberThatHasChangedGateways(int survivor) {
    String healthy = firstName("departures", this::outlivesTheSegment);
    List.of(holder, idler).forEach(member -> cluster.await(calls.leave(member)));
    MemberRef member =
        seatOf(cluster.await(calls.join(group, List.of(topic, healthy), Start.EARLIEST)));
    cluster.publish(topic, "a1");
    Cursor cursor = fetchARecord(calls, member, null);
    takeOfflineAllBut(survivor);
    cluster.publish(healthy, "b1");
    GroupCalls other = cluster.newClient().keel().groupCalls();

    Cursor next = fetchARecord(other, member, cursor);

    GroupCalls third = cluster.newClient().keel().groupCalls();
    cluster.await(
        third.commit(member, tokenOf(member), DecodedCursor.parse(next.toString()), false));
  }

  @Test
  void anOfflineRangeVouchesForNothingBeyondItsSurvivingCopy() {
    DecodedCursor real = DecodedCursor.of(cursorAfterARecord());
    takeOfflineAllBut(2);
    var beyond =
        new DecodedCursor(Map.of(segment.id().topic(), StepFunction.flat(2)), real.issuer());

    assertThat(cluster.awaitFailure(calls.commit(holder, token, beyond, false)).isRefusal())
        .isTrue();
  }

  @ParameterizedTest(name = "with a forged signature: {0}")
  @ValueSource(booleans = {false, true})
  void anOfflineRangeVouchesForNothingThatWasNeverAcknowledged(boolean signed) {
    DecodedCursor real = DecodedCursor.of(cursorAfterARecord());
    List<SimBroker> followers = keepersOf(segment).subList(1, 3);
    followers.forEach(follower -> follower.machine().pause());
    var unacknowledged = probe.produce(segment, 0, 1, "a tail");
    cluster.runFor(Duration.ofMillis(100));
    takeOfflineAllBut(0);
    assertThat(unacknowledged).isCompletedExceptionally();
    var forged =
        new DecodedCursor(
            Map.of(segment.id().topic(), StepFunction.flat(2)),
            real.issuer(),
            signed
                ? List.of(new SignedEnd(segment.id().topic(), segment.keys(), 2, 0))
                : List.of());

    assertThat(cluster.awaitFailure(calls.commit(holder, token, forged, false)).isRefusal())
        .isTrue();
  }

  private Cursor cursorAfterARecord() {
    cluster.publish(topic, "a1");
    return fetchARecord(calls, holder, null);
  }

  private Cursor fetchARecord(GroupCalls gateway, MemberRef member, @Nullable Cursor from) {
    var fetch = new FetchRequest(member, tokenOf(member), from, 10, A_WHILE, false);
    Delivery delivery = cluster.await(gateway.fetch(fetch));
    assertThat(delivery.records()).hasSize(1);
    return delivery.cursor();
  }

  private FencingToken tokenOf(MemberRef member) {
    return cluster.await(calls.heartbeat(member)).token();
  }

  private boolean outlivesTheSegment(String name) {
    List<SimBroker> keepers = keepersOf(cluster.createTopic(name).ranges().getFirst());
    return outlivesTwoOf(segment, name)
        && keepers.stream().filter(keepersOf(segment)::contains).count() < 2;
  }

  private void takeOfflineAllBut(int survivor) {
    List<SimBroker> keepers = new ArrayList<>(keepersOf(segment));
    keepers.remove(survivor);
    keepers.forEach(keeper -> keeper.machine().kill());
    cluster.runFor(Duration.ofSeconds(2));
  }
}
