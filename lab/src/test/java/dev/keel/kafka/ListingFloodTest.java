package dev.keel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.gateway.http.MemoryBudget;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.VnodeRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;

/** Many callers of one gateway ask for all topics at once. */
class ListingFloodTest {
  private final SimCluster cluster = new SimCluster(1);
  private int calls;

  @Test
  void theyShareTheirListings() {
    cluster.createTopic("arrivals");
    cluster.world().tap(sent -> calls += isListing(Frame.CODEC.decode(sent.frame())) ? 1 : 0);
    cluster.await(cluster.admin().listTopics());
    int callsOfOne = calls;
    calls = 0;

    List<CompletableFuture<List<String>>> flood =
        Stream.generate(() -> cluster.admin().listTopics()).limit(100).toList();

    flood.forEach(names -> assertThat(cluster.await(names)).containsExactly("arrivals"));
    assertThat(calls).isLessThanOrEqualTo(2 * callsOfOne);
  }

  @Test
  void onlyAFewOfKafkasAnswersAreMadeBeforeOneIsWritten() {
    var metadata = SimListener.alone(cluster).metadata;
    MetadataRequest all = MetadataRequest.Builder.allTopics().build((short) 9);
    var budget = new MemoryBudget(1 << 20);
    List<KafkaExchange> exchanges =
        Stream.generate(() -> new KafkaExchange(budget)).limit(100).toList();

    var answers =
        exchanges.stream()
            .map(each -> metadata.describe(all, SimListener.FEED, false, each))
            .toList();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(answers).filteredOn(CompletableFuture::isDone).hasSize(8);
    for (int i = 0; i < answers.size(); i++) {
      cluster.await(answers.get(i));
      exchanges.get(i).release();
    }
  }

  private static boolean isListing(Frame frame) {
    return frame instanceof Frame.Call call && call.request() instanceof VnodeRequest.ListTopics;
  }
}
