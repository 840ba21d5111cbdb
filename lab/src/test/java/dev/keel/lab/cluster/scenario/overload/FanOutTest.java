package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.lab.cluster.scenario.fixture.ResponseWatcher;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One request about a topic may make a call for each of its ranges. */
class FanOutTest {
  private static final int RANGES = 256;
  private static final TopicName WIDE = new TopicName("wide");

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private final List<CompletableFuture<?>> flood = new ArrayList<>();
  private int calls;

  @Test
  void aFloodOfQuestionsAboutAWideTopicHasFewCallsInProgressAndHoldsUpNoReader() {
    cluster.createTopic(WIDE.value(), TopicSettings.DEFAULT.withMinRanges(RANGES));
    SimBroker leader = cluster.leaderFor(WIDE.value());
    RawClient hostile = new RawClient(cluster);
    RawClient reader = new RawClient(cluster);
    cluster.world().tap(sent -> calls += isOpen(Frame.CODEC.decode(sent.frame())) ? 1 : 0);
    var held = new ResponseWatcher(cluster);
    held.onEachTo(DataRequest.Open.class, answer -> answer.hold(Duration.ofMillis(200)));

    for (int i = 0; i < 200; i++) {
      flood.add(hostile.send(leader, new TopicRequest.MeasureActivity(WIDE, 60_000)));
    }
    cluster.runFor(Duration.ofMillis(150));
    assertThat(calls)
        .as("calls before any is answered")
        .isBetween(RANGES, 2 * TopicSettings.MAX_RANGES);

    cluster.await(reader.send(leader, new TopicRequest.Resolve(WIDE, new StartPosition.Latest())));
    cluster.runUntil(() -> flood.stream().allMatch(CompletableFuture::isDone));
    assertThat(flood.getFirst()).isCompleted();
    assertThat(cluster.awaitFailure(flood.getLast()).code()).isEqualTo(ErrorCode.OVERLOADED);
    cluster.await(hostile.send(leader, new TopicRequest.MeasureActivity(WIDE, 60_000)));
  }

  private static boolean isOpen(Frame frame) {
    return frame instanceof Frame.Call call && call.request() instanceof DataRequest.Open;
  }
}
