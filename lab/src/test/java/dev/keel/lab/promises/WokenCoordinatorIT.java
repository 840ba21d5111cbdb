package dev.keel.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.admin.GroupStatus;
import dev.keel.lab.history.HardCase;
import dev.keel.lab.history.Verdict;
import dev.keel.lab.process.DevCluster;
import dev.keel.lab.promises.OldRoute.Probe;
import dev.keel.lab.promises.OldRoute.Source;
import dev.keel.lab.recording.Place;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.Leg;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A coordinator is stopped for eight seconds, and wakes believing that it still leads. */
class WokenCoordinatorIT {
  private static final String TOPIC = "arrivals";
  private static final String GROUP = "billing";
  private static final Duration STOP = Duration.ofSeconds(8);

  /** So many that every broker writes some. */
  private static final int RANGES = 32;

  private static final int ROUNDS = 10;

  @Test
  void itRefusesTheOldTermAndTheMembersCarryOn() {
    try (DevCluster cluster = DevCluster.start();
        Workload load = new Workload(cluster.servers())) {
      load.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(RANGES));
      load.startFeeds(400);
      Source sealed = sealASegment(load);
      load.startGroup(GROUP, 2, 1);
      load.awaitProgress();
      Await.until("three members have their keys", () -> isSettled(describe(load).description()));

      GroupStatus before = describe(load);
      int victim = cluster.indexOf(before.coordinator().value());
      List<Source> sources = new ArrayList<>(writtenByCoordinator(load, before));
      sources.add(sealed);
      try (OldRoute route = new OldRoute(cluster.brokers().get(victim), before, sources)) {
        assertThat(route.send())
            .as("while the token is good")
            .allSatisfy(
                probe -> assertThat(Await.answer(probe.answer())).isInstanceOf(Result.Ok.class))
            .extracting(Probe::kind)
            .contains("commit", "active fetch", "sealed fetch", "HTTP commit", "HTTP fetch");

        cluster.pause(victim);
        Deadline waking = Deadline.after(STOP);
        load.awaitProgress();
        GroupStatus during = describe(load);
        assertThat(during.coordinator()).isNotEqualTo(before.coordinator());
        assertThat(during.description().token().term().value())
            .isGreaterThan(before.description().token().term().value());
        List<Probe> queued = rounds(route);
        Await.until("it is time to wake", waking::hasPassed);
        cluster.resume(victim);
        List<Probe> late = rounds(route);

        assertRefused("Queued", queued);
        assertRefused("Sent after waking", late);
      }
      load.awaitProgress();
      GroupDescription after = describe(load).description();
      assertThat(after.token().generation()).isEqualTo(before.description().token().generation());
      assertThat(after.members()).isEqualTo(before.description().members());

      Verdict verdict = load.audit(load.heal()).check();
      System.out.println("Reached " + verdict.reached());
      assertThat(verdict.violations()).isEmpty();
      assertThat(verdict.reached())
          .containsKeys(HardCase.NEW_COORDINATOR, HardCase.STALE_TERM_REFUSED);
    }
  }

  /** The woken broker could serve a sealed segment on nobody's word but its own. */
  private static Source sealASegment(Workload load) {
    load.read(TOPIC, Place.EARLIEST, Reading::untilEachKey);
    Bytes key = Bytes.utf8("ship-0");
    Segment parent = segmentOf(key, Await.answer(load.admin().describeTopic(TOPIC)));
    Segment child = segmentOf(key, Await.answer(load.admin().split(TOPIC, key)));
    Await.answer(load.admin().alterTopic(TOPIC, settings -> settings.withMinRanges(RANGES + 1)));
    return new Source(parent, child.keys(), child.start());
  }

  private static Segment segmentOf(Bytes key, TopicDescription topic) {
    return topic.ranges().stream()
        .filter(range -> range.keys().equals(topic.rangeOf(key)))
        .findFirst()
        .orElseThrow();
  }

  private static List<Source> writtenByCoordinator(Workload load, GroupStatus group) {
    return Await.answer(load.admin().describeTopic(TOPIC)).ranges().stream()
        .filter(segment -> segment.placement().writer().equals(group.description().coordinator()))
        .map(segment -> new Source(segment, segment.keys(), Leg.OPEN))
        .toList();
  }

  private static GroupStatus describe(Workload load) {
    return Await.answer(load.admin().describeGroup(GROUP));
  }

  private static boolean isSettled(GroupDescription group) {
    return group.members().size() == 3
        && group.members().stream()
            .noneMatch(
                member -> member.isRevoking() || member.holdings().getFirst().keys().isEmpty());
  }

  private static List<Probe> rounds(OldRoute route) {
    return Stream.generate(route::send).limit(ROUNDS).flatMap(List::stream).toList();
  }

  private static void assertRefused(String when, List<Probe> probes) {
    Map<String, Long> answers =
        probes.stream()
            .collect(
                Collectors.groupingBy(
                    WokenCoordinatorIT::outcomeOf, TreeMap::new, Collectors.counting()));
    System.out.println(when + ": " + answers);
    assertThat(answers.keySet())
        .as("%s: %s", when, answers)
        .allMatch(answer -> answer.contains(" REFUSED "));
  }

  private static String outcomeOf(Probe probe) {
    return Await.answer(probe.answer()) instanceof Result.Failed<Done>(var failure)
        ? probe.kind() + " " + failure.outcome() + " " + failure.code()
        : probe.kind() + " ok";
  }
}
