package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator gets a group, whose members never skip, past gaps: docs/runbooks.md. */
class GroupSkipTest {
  private static final Duration WAIT = Duration.ofSeconds(5);

  private final DoomedVnode vnode = new DoomedVnode(2, 11);
  private final SimCluster cluster = vnode.cluster;
  private final String group = vnode.outside("billing");

  @BeforeEach
  void createTheTopic() {
    cluster.createTopic(TOPIC);
  }

  @Test
  void aStoppedMemberGoesOnAndOtherGroupsAreStillTold() {
    loseTheWriter();
    cluster.publish(TOPIC, "a1");
    GroupConsumer member = join(group);
    assertThat(refusalOf(member)).isEqualTo(ErrorCode.POSSIBLE_GAP);

    skip();

    assertThat(take(member, 1)).containsExactly("a1");
    assertThat(refusalOf(join("customs"))).isEqualTo(ErrorCode.POSSIBLE_GAP);
  }

  @Test
  void aGroupThatIsBehindGetsEveryRecordOnBothSidesOfEveryRangesGap() {
    cluster.await(join(group).leave());
    String[] before = values("before");
    String[] after = values("after");
    vnode.rollUntil(TOPIC, on -> !vnode.doomed.contains(on.getFirst()));
    vnode.publish(TOPIC, before);
    cluster.await(cluster.admin().split(TOPIC, Bytes.utf8("a")));
    vnode.loseMajority();
    vnode.recover();
    cluster.publish(TOPIC, after);

    skip();
    cluster.leaderFor(TOPIC).restart();

    assertThat(take(join(group), 52)).contains(before).contains(after).hasSize(52);
  }

  @Test
  void aLaterGapStopsItAgain() {
    cluster.await(join(group).leave());
    skip();

    loseTheWriter();

    assertThat(refusalOf(join(group))).isEqualTo(ErrorCode.POSSIBLE_GAP);
  }

  @Test
  void itPassesWhatHadExpiredButNotWhatExpiresLater() {
    cluster.await(join(group).leave());
    publishAndExpire("a1");
    skip();
    cluster.publish(TOPIC, "a2");
    GroupConsumer member = join(group);
    assertThat(SimCluster.valuesOf(cluster.await(member.poll(1, WAIT)).records()))
        .containsExactly("a2");
    cluster.await(member.leave());

    publishAndExpire("a3");

    assertThat(refusalOf(join(group))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  private void loseTheWriter() {
    vnode.rollUntil(TOPIC, on -> vnode.doomed.contains(on.getFirst()));
    vnode.loseMajority();
    vnode.recover();
  }

  private void publishAndExpire(String value) {
    cluster.publish(TOPIC, value);
    retain(5000);
    cluster.runFor(Duration.ofSeconds(20));
    retain(TopicSettings.UNLIMITED);
  }

  private void retain(long millis) {
    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, old -> old.withRetention(millis, TopicSettings.UNLIMITED)));
  }

  private void skip() {
    cluster.await(cluster.admin().skipForGroup(group));
  }

  private GroupConsumer join(String name) {
    return cluster.await(cluster.client().join(name, List.of(TOPIC), Start.EARLIEST));
  }

  private ErrorCode refusalOf(GroupConsumer member) {
    return cluster.awaitFailure(member.poll(1, WAIT)).code();
  }

  private List<String> take(GroupConsumer member, int count) {
    List<String> taken = new ArrayList<>();
    for (int polls = 0; polls < 20 && taken.size() < count; polls++) {
      Delivery delivery = cluster.await(member.poll(10, WAIT));
      taken.addAll(SimCluster.valuesOf(delivery.records()));
      cluster.await(member.commit(delivery.cursor()));
    }
    return taken;
  }

  /** One for each of 26 keys. */
  private static String[] values(String suffix) {
    return IntStream.rangeClosed('a', 'z')
        .mapToObj(key -> (char) key + suffix)
        .toArray(String[]::new);
  }
}
