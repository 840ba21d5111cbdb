package dev.keel.lab.cluster.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.process.fixture.HttpScript;
import dev.keel.lab.cluster.traffic.ClientRole;
import dev.keel.lab.cluster.traffic.TrafficMix;
import dev.keel.protocol.cluster.Ring;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster of real processes doubles its vnodes under recorded load, and keeps every promise. */
class VnodeSplitIT {
  @Test
  void doublingUnderLoad() {
    var topics = new LinkedHashMap<String, TopicSettings>();
    List.of("arrivals", "departures", "manifests")
        .forEach(topic -> topics.put(topic, TopicSettings.DEFAULT));
    List<String> groups = List.of("billing", "customs", "insurance");
    var mix =
        new TrafficMix(
            topics,
            RecordedLoad.CONTENTS,
            groups,
            Duration.ofMillis(20),
            Duration.ofMillis(300),
            Integer.MAX_VALUE / 3,
            false);
    try (RecordedLoad play = new RecordedLoad(mix)) {
      for (int group = 0; group < groups.size(); group++) {
        play.clients.startClients("members", ClientZone.OPEN, new ClientRole.Billing(group));
        play.clients.startClients("members", ClientZone.OPEN, new ClientRole.BillingByToken(group));
      }
      play.clients.awaitProgress();
      Ring before = ringOf(play);
      int vnodes = before.vnodes().size();

      var split = play.cluster.keel("cluster", "split-vnode", "--all");
      assertThat(split.lines()).containsExactly("The cluster now has " + 2 * vnodes + " vnodes.");
      assertThat(split.stderr()).contains("Splitting: " + vnodes + " vnodes to go.");
      play.clients.awaitProgress();
      var answer =
          new HttpScript(play.cluster.brokers()).ask("POST /v1/cluster/split-vnode", Map.of());
      assertThat(answer.ok().get("vnodes").asInt()).isEqualTo(2 * vnodes + 1);

      play.finish();
      assertThat(play.check().violations()).isEmpty();
      Ring after = ringOf(play);
      assertThat(topics.keySet())
          .anyMatch(name -> !after.ownerOf(name).equals(before.ownerOf(name)));
      assertThat(groups).anyMatch(name -> !after.ownerOf(name).equals(before.ownerOf(name)));
    }
  }

  private static Ring ringOf(RecordedLoad play) {
    return play.keel.clusterAdmin().freshView().join().map().ring();
  }
}
