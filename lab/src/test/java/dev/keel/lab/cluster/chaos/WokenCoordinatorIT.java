package dev.keel.lab.cluster.chaos;

import static dev.keel.lab.cluster.chaos.RecordedLoad.GROUP;
import static dev.keel.lab.cluster.chaos.RecordedLoad.TIMEOUT;
import static dev.keel.lab.cluster.chaos.RecordedLoad.TOPIC;
import static dev.keel.lab.cluster.chaos.RecordedLoad.ok;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.GroupStatus;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.checker.CoverageCase;
import dev.keel.lab.checker.Verdict;
import dev.keel.lab.checker.recording.RecordedStart;
import dev.keel.lab.cluster.chaos.StaleRouteClient.Probe;
import dev.keel.lab.cluster.chaos.StaleRouteClient.Source;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicDescription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A coordinator is stopped for eight seconds, and wakes believing that it still leads. */
class WokenCoordinatorIT {

  private static final Duration STOP = Duration.ofSeconds(8);

  /** So many that every broker writes some. */
  private static final int RANGES = 32;

  private static final int LINES = 10;

  @Test
  void itRefusesTheOldTermAndTheMembersCarryOn() {
    try (RecordedLoad play = new RecordedLoad(TopicSettings.DEFAULT.withMinRanges(RANGES))) {
      DevClusterFixture cluster = play.cluster;
      ClusterAdmin admin = play.keel.clusterAdmin();
      Source sealed = sealASegment(play);
      play.startThreeMembers();
      play.clients.awaitProgress();
      TIMEOUT.until(
          "three members have their keys", () -> isSettled(describe(admin).description()));

      GroupStatus before = describe(admin);
      ok(() -> play.recorder.describe("operator", admin, GROUP));
      int victim = cluster.indexOf(before.coordinator().value());
      List<Source> sources = new ArrayList<>(writtenByCoordinator(admin, before));
      sources.add(sealed);
      Address address = Address.parse(cluster.brokers().get(victim).address());
      try (StaleRouteClient route =
          new StaleRouteClient(
              address, play.clients.callerOf(List.of(address)), before, sources, LINES)) {
        assertThat(route.send())
            .as("while the token is good")
            .allSatisfy(probe -> assertThat(probe.outcome()).endsWith(" ok"))
            .extracting(Probe::kind)
            .contains("commit", "active fetch", "sealed fetch", "HTTP commit", "HTTP fetch");

        cluster.pause(victim);
        Deadline waking = Deadline.after(STOP);
        play.clients.awaitProgress();
        GroupStatus during = describe(admin);
        ok(() -> play.recorder.describe("operator", admin, GROUP));
        assertThat(during.coordinator()).isNotEqualTo(before.coordinator());
        assertThat(during.description().token().term().value())
            .isGreaterThan(before.description().token().term().value());
        List<Probe> queued = new ArrayList<>(route.send());
        queued.addAll(route.sendNewCommits());
        TIMEOUT.until("it is time to wake", waking::hasPassed);
        cluster.resume(victim);
        List<Probe> late = new ArrayList<>(route.send());
        late.addAll(route.sendNewCommits());

        assertRefused("Queued", queued);
        assertRefused("Sent after waking", late);
      }
      play.clients.awaitProgress();
      GroupDescription after = describe(admin).description();
      assertThat(after.token().generation()).isEqualTo(before.description().token().generation());
      assertThat(after.members()).isEqualTo(before.description().members());

      play.finish();
      Verdict verdict = play.check();
      assertThat(verdict.violations()).isEmpty();
      assertThat(verdict.reached())
          .containsKeys(
              CoverageCase.NEW_COORDINATOR,
              CoverageCase.STALE_TERM_REFUSED,
              CoverageCase.COMMITTED_CURSOR_SEEN);
    }
  }

  /** The woken broker could serve a sealed segment on nobody's word but its own. */
  private static Source sealASegment(RecordedLoad play) {
    play.read(RecordedStart.EARLIEST, play.clients.writeEachKey()).close();
    ClusterAdmin admin = play.keel.clusterAdmin();
    Bytes key = Bytes.utf8("ship-0");
    Segment parent = segmentOf(key, admin.describeTopic(TOPIC).join());
    Segment child = segmentOf(key, admin.split(TOPIC, key).join());
    admin.alterTopic(TOPIC, settings -> settings.withMinRanges(RANGES + 1)).join();
    return new Source(parent, child.keys(), child.start());
  }

  private static Segment segmentOf(Bytes key, TopicDescription topic) {
    return topic.ranges().stream()
        .filter(range -> range.keys().equals(topic.rangeOf(key)))
        .findFirst()
        .orElseThrow();
  }

  private static List<Source> writtenByCoordinator(ClusterAdmin admin, GroupStatus group) {
    return admin.describeTopic(TOPIC).join().ranges().stream()
        .filter(segment -> segment.placement().writer().equals(group.description().coordinator()))
        .map(segment -> new Source(segment, segment.keys(), SegmentLocation.OPEN))
        .toList();
  }

  private static GroupStatus describe(ClusterAdmin admin) {
    return admin.describeGroup(GROUP).join();
  }

  private static boolean isSettled(GroupDescription group) {
    return group.members().size() == 3
        && group.members().stream()
            .noneMatch(
                member -> member.isRevoking() || member.ownedKeys().getFirst().keys().isEmpty());
  }

  private static void assertRefused(String when, List<Probe> probes) {
    Map<String, Long> answers =
        probes.stream()
            .collect(Collectors.groupingBy(Probe::outcome, TreeMap::new, Collectors.counting()));
    System.out.println(when + ": " + answers);
    assertThat(answers.keySet())
        .as("%s: %s", when, answers)
        // That very commit was ok before the pause, so its resend may not be called refused.
        .allMatch(
            answer ->
                answer.contains(" REFUSED ")
                    || answer.matches("(HTTP )?commit UNKNOWN STALE_TERM"));
  }
}
