package dev.keel.lab.cluster.scenario.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.SortKey;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** However many groups are abandoned, one that gets into trouble is named. */
class HiddenGroupTest {
  private static final int ABANDONED = Integer.getInteger("keel.abandonedGroups", 3_000);
  private static final int SERIES_A_BROKER = 2_900;

  private final SimCluster cluster = new SimCluster(new World(1), 3, 8, StorageSettings.DEFAULT);

  @BeforeEach
  void abandonGroups() {
    cluster.createTopic("arrivals");
    for (int from = 0; from < ABANDONED; from += 500) {
      IntStream.range(from, from + 500)
          .mapToObj(
              i ->
                  cluster
                      .client()
                      .join("abandoned-" + i, List.of("arrivals"), Start.EARLIEST)
                      .thenCompose(GroupConsumer::leave))
          .toList()
          .forEach(cluster::await);
    }
    cluster.publish("arrivals", "a1");
    scrapeFor(Duration.ofMinutes(3));
  }

  /** It begins where the abandoned groups are, so its lag is no different from theirs. */
  @ParameterizedTest
  @EnumSource(names = {"STALLED", "NO_MEMBERS"})
  void aNewGroupThatStandsStillIsNamedAndListedFirst(GroupState state) {
    GroupConsumer member = join();
    if (state == GroupState.NO_MEMBERS) {
      cluster.await(member.leave());
    }

    Map<String, Double> gauges = scrapeFor(Duration.ofMinutes(4));

    assertThat(gauges.get("keel_group_state billing " + state.label())).isOne();
    assertThat(gauges.get("keel_group_lag_seconds billing")).isGreaterThan(60);
    int withoutMembers = ABANDONED + (state == GroupState.NO_MEMBERS ? 1 : 0);
    assertThat(gauges.get("keel_groups_in_state no_members")).isEqualTo(withoutMembers);
    assertThat(gauges.get("keel_groups_unnamed no_members")).isEqualTo(withoutMembers - 3 * 40);
    assertThat(gauges.keySet().stream().filter(name -> name.startsWith("keel_group")).count())
        .isLessThan(3 * SERIES_A_BROKER);
    assertThat(firstListed(null)).isEqualTo("billing");
    assertThat(firstListed(state)).isEqualTo("billing");
  }

  @Test
  void aGroupWhoseMembersHaveGoneIsStillNamedByItsNextCoordinator() {
    GroupConsumer member = join();
    commitOne(member);
    cluster.await(member.leave());
    cluster.publish("arrivals", "a2");
    assertThat(scrapeFor(Duration.ofMinutes(4)).get("keel_group_state billing no_members")).isOne();

    cluster.coordinatorOf("billing").machine().kill();

    assertThat(scrapeFor(Duration.ofMinutes(5)).get("keel_group_state billing no_members")).isOne();
    assertThat(firstListed(null)).isEqualTo("billing");
  }

  /** All its records have one timestamp, so its lag in seconds grows as if it stood still. */
  @Test
  void aGroupThatWorksThroughABurstIsBehindAndNotStalled() {
    cluster.publish("arrivals", Collections.nCopies(20, "a").toArray(String[]::new));
    GroupConsumer member = join();
    for (int i = 0; i < 16; i++) {
      commitOne(member);
      assertThat(scrapeFor(Duration.ofSeconds(15)).get("keel_groups_in_state stalled")).isZero();
    }

    assertThat(Gauges.of(cluster).get("keel_group_state billing behind")).isOne();
  }

  private GroupConsumer join() {
    return cluster.await(cluster.client().join("billing", List.of("arrivals"), Start.EARLIEST));
  }

  private void commitOne(GroupConsumer member) {
    cluster.await(member.commit(cluster.await(member.poll(1, Duration.ofSeconds(5))).cursor()));
  }

  private String firstListed(@Nullable GroupState state) {
    var query = new SearchQuery("", SortKey.FIRST, 20);
    return cluster
        .await(cluster.admin().search().groups(query, null, state))
        .hits()
        .getFirst()
        .name()
        .value();
  }

  private Map<String, Double> scrapeFor(Duration time) {
    for (long seconds = 0; seconds < time.toSeconds(); seconds += 15) {
      Gauges.of(cluster);
      cluster.runFor(Duration.ofSeconds(15));
    }
    return Gauges.of(cluster);
  }
}
