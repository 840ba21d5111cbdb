package dev.keel.lab.benchmark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.system.CallResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.clients.consumer.RetriableCommitFailedException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class RetriedCommitsTest {
  private final List<OffsetCommitCallback> sent = new ArrayList<>();

  private final MockConsumer<byte[], byte[]> consumer =
      new MockConsumer<>("earliest") {
        @Override
        public synchronized void commitAsync(
            Map<TopicPartition, OffsetAndMetadata> offsets, OffsetCommitCallback callback) {
          sent.add(callback);
        }
      };

  @Test
  void aFailedCommitIsNotSentAgainBehindANewerOneThatHasEnded() {
    RetriedCommits commits =
        new RetriedCommits(consumer, new HandledOffsets(), new ExtraRequests());
    List<CallResult> older = new ArrayList<>();
    commits.begin(older::add);
    commits.begin(answer -> {});

    sent.get(0).onComplete(Map.of(), new RetriableCommitFailedException("cut off"));
    sent.get(1).onComplete(Map.of(), null);
    commits.retry();

    assertThat(older).containsExactly(CallResult.UNKNOWN);
    assertThat(sent).hasSize(2);
  }
}
