package dev.keel.lab.cluster.scenario.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A group is charged to the owner of the token that made it. */
class GroupOwnershipTest {
  private final SecuredCluster secured = new SecuredCluster(3);
  private final SimCluster cluster = secured.cluster;

  @Test
  void aFloodThatNamesAnotherOwnerLeavesThatOwnerItsRoom() {
    TopicId topic = cluster.createTopic("arrivals").id();
    cluster.publish("arrivals", "a1");
    long[] starts = LongStream.range(0, DecodedCursor.MAX_STEPS).toArray();
    var fine = new StepFunction(starts, LongStream.of(starts).map(step -> step % 2).toArray());
    Start start = Start.from(new DecodedCursor(Map.of(topic, fine), null));
    Ring ring = cluster.await(cluster.admin().view()).map().ring();
    Iterator<String> names =
        Stream.iterate(0, i -> i + 1)
            .map(i -> "g" + i)
            .filter(name -> ring.ownerOf(name).equals(ring.ownerOf("billing")))
            .iterator();
    GroupCalls flood = callsOf("flood");

    CompletableFuture<Assignment> join;
    do {
      join = flood.join(names.next(), List.of("arrivals"), start, "tenant", false);
      cluster.runUntil(join::isDone);
    } while (!join.isCompletedExceptionally());

    assertThat(cluster.awaitFailure(join).code()).isEqualTo(ErrorCode.OVERLOADED);
    cluster.await(callsOf("tenant").join("billing", List.of("arrivals"), start));
  }

  private GroupCalls callsOf(String token) {
    return secured
        .clientWith(secured.create(token, "consume:topic:*", "consume:group:*"))
        .groupCalls();
  }
}
