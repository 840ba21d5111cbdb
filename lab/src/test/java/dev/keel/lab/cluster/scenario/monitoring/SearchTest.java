package dev.keel.lab.cluster.scenario.monitoring;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterSearch;
import dev.keel.client.internal.admin.SearchPage;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.SortKey;
import dev.keel.protocol.search.TopicHit;
import dev.keel.protocol.topic.TopicName;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The paged searches behind the console's lists of topics and groups. */
class SearchTest {
  private static final SearchQuery FIRST_TEN = new SearchQuery("", SortKey.FIRST, 10);

  private final SimCluster cluster = new SimCluster(1, 5, StorageSettings.DEFAULT);
  private final ClusterSearch search = cluster.newClient().keel().clusterAdmin().search();

  @Test
  void thePagesHoldEachMatchOnceThoughVnodesSplitBetweenThem() {
    List<String> fleets = createTopics("Fleet-", 35);
    createTopics("port-", 10);

    List<String> found = new ArrayList<>();
    SortKey after = SortKey.FIRST;
    for (int i = 0; i < 4; i++) {
      SearchPage<TopicHit> page = cluster.await(search.topics(new SearchQuery("fLEET", after, 10)));
      assertThat(page.matches()).isEqualTo(35);
      found.addAll(namesIn(page));
      after = page.hits().getLast().sortKey();
      cluster.await(cluster.admin().splitFullestVnode());
    }

    assertThat(found).isEqualTo(fleets);
  }

  @Test
  void theBusiestTopicComesFirst() {
    String last = createTopics("fleet-", 20).getLast();
    new KeyedLoad(cluster, last, 2, 10).at(500);
    cluster.runFor(Duration.ofSeconds(3));

    TopicHit first = cluster.await(search.topics(FIRST_TEN)).hits().getFirst();

    assertThat(first.name().value()).isEqualTo(last);
    assertThat(first.recordsPerSecond()).isBetween(400L, 600L);
  }

  @Test
  void groupsComeInTheOrderOfTheirLag() {
    List<String> topics = createTopics("fleet-", 3);
    join("archive", topics.get(0));
    join("billing", topics.get(1));
    GroupConsumer stalled = join("customs", topics.get(2));
    cluster.publish(topics.get(2), "a1", "a2");
    cluster.runFor(Duration.ofSeconds(5));
    cluster.publish(topics.get(1), "b1");

    SearchPage<GroupHit> page = cluster.await(search.groups(FIRST_TEN, null));

    assertThat(namesIn(page)).containsExactly("customs", "billing", "archive");
    assertThat(page.hits())
        .extracting(hit -> requireNonNull(hit.lag()).value().records())
        .containsExactly(2L, 1L, 0L);
    assertThat(namesIn(cluster.await(search.groups(FIRST_TEN, new TopicName(topics.get(1))))))
        .containsExactly("billing");

    cluster.await(stalled.commit(cluster.await(stalled.poll(10, Duration.ofSeconds(5))).cursor()));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(namesIn(cluster.await(search.groups(FIRST_TEN, null))))
        .containsExactly("billing", "archive", "customs");
  }

  @Test
  void groupsThatOneRoundCannotMeasureAreCountedAsUnsampled() {
    List<String> topics = createTopics("fleet-", 1);
    IntStream.range(0, 3000)
        .mapToObj(i -> cluster.client().join("group-" + i, topics, Start.EARLIEST))
        .toList()
        .forEach(cluster::await);

    assertThat(cluster.await(search.groups(FIRST_TEN, null)).unsampled()).isBetween(500, 2999);

    cluster.awaitAnswer(
        () -> search.groups(FIRST_TEN, null),
        page -> page.unsampled() == 0 && page.matches() == 3000);
  }

  @Test
  void vnodesWithNoLeaderAreLeftOutAndCounted() {
    createTopics("fleet-", 40);
    Ring ring = cluster.await(cluster.admin().view()).map().ring();
    ring.vnodes().getFirst().replicas().stream()
        .limit(2)
        .forEach(disk -> cluster.withDisk(disk).machine().kill());

    SearchPage<TopicHit> page = cluster.await(search.topics(FIRST_TEN));

    assertThat(page.unavailableVnodes()).isPositive();
    assertThat(page.matches()).isBetween(1, 39);
  }

  private List<String> createTopics(String prefix, int count) {
    List<String> names = IntStream.range(100, 100 + count).mapToObj(i -> prefix + i).toList();
    names.forEach(cluster::createTopic);
    return names;
  }

  private GroupConsumer join(String group, String topic) {
    return cluster.await(cluster.client().join(group, List.of(topic), Start.EARLIEST));
  }

  private static List<String> namesIn(SearchPage<?> page) {
    return page.hits().stream().map(hit -> hit.sortKey().name()).toList();
  }
}
