package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.BillingMember;
import dev.keel.lab.cluster.scenario.fixture.ClientRequestCounter;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.DropFollower;
import dev.keel.protocol.wire.DataRequest.Fence;
import dev.keel.protocol.wire.DataRequest.Replicate;
import dev.keel.protocol.wire.DataRequest.Stop;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.ReachedMarks;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lost follower's place goes to another broker, while its segment goes on. */
class FollowerReplacementTest {
  private static final String TOPIC = "arrivals";

  /** From a follower's drop until after its replacement has a copy. */
  private static final int MICROS_OF_A_CHANGE = 16_000;

  private static final int MICROS_A_STEP = 700;

  /** For the writer's request, so that others can arrive just before it and just after. */
  private static final Duration DELAY = Duration.ofMillis(6);

  @Test
  void noClientNoticesAndTheReplacementGetsAllThatWasWritten() {
    Story story = new Story();
    story.follower.machine().kill();
    story.cluster.runFor(SimBroker.LOST_AFTER.minusSeconds(2));
    ClientRequestCounter clientRequestCounter = new ClientRequestCounter(story.cluster);

    story.awaitRepair();

    assertThat(story.segment().id()).isEqualTo(story.first.id());
    assertThat(clientRequestCounter.byKind()).doesNotContainKeys("Locate", "MOVED");
    story.assertEveryReplicaIsWhole();
  }

  @Test
  void theReplacementStandsInWhenTheOtherFollowerGoesToo() {
    Story story = new Story();
    story.follower.machine().kill();
    story.awaitRepair();

    story.followers.getLast().machine().wipe();
    story.cluster.runFor(Duration.ofSeconds(3));

    story.feeds.audit();
    assertThat(story.segment().id()).isEqualTo(story.first.id());
  }

  @Test
  void aFollowerThatReturnsJustAfterItIsDroppedCausesNoRoll() {
    Story story = new Story();
    AtomicBoolean dismissed = new AtomicBoolean();
    story
        .cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame())
                  instanceof Frame.Call(long id, TopicRequest.ReplaceFollower request)) {
                story.cluster.world().after(Duration.ZERO, story.follower.machine()::resume);
                sent.hold(Duration.ofMillis(500));
                dismissed.set(true);
              }
            });
    story.follower.machine().pause();

    story.cluster.runUntil(dismissed::get);
    story.awaitRepair();

    assertThat(story.segment().id()).isEqualTo(story.first.id());
    assertThat(story.segment().placement()).isNotEqualTo(story.first.placement());
  }

  @Test
  void aCrashOfTheWriterAtAnyStepLosesNothing() {
    assertThat(atEveryStep(story -> story.crash(story.writer)))
        .contains(Mark.SEAL_FILLS_A_SHORTER_COPY);
  }

  @Test
  void theNextLeaderFinishesWhatOneThatCrashedAtAnyStepHadBegun() {
    atEveryStep(story -> story.crash(story.leader));
  }

  /** Or it might fence two of the old replicas, while the writer went on with the new one. */
  @Test
  void aSealThatBeginsAtAnyStepKnowsOfEveryFollowerThatTheWriterCountsOn() {
    List<Mark> reached =
        atEveryStep(
            story -> {
              List<Request<?>> said = story.listen();
              story.cluster.await(story.cluster.admin().split(TOPIC, Bytes.utf8("a")));

              Placement sealed =
                  said.stream()
                      .filter(Stop.class::isInstance)
                      .map(stop -> ((Stop) stop).segment().placement())
                      .findFirst()
                      .orElseThrow();
              assertThat(story.sentRecords)
                  .isSubsetOf(
                      sealed.followers().stream()
                          .filter(
                              story.cluster.await(story.cluster.admin().view()).map()::isServing)
                          .map(disk -> story.cluster.withDisk(disk).machine().name())
                          .toList());
            });

    assertThat(reached)
        .contains(Mark.REPLACEMENT_COMES_AFTER_A_SEAL, Mark.FOLLOWERS_CHANGE_AS_A_SEAL_BEGINS);
  }

  /** Returns the marks that any step reached. */
  private static List<Mark> atEveryStep(Consumer<Story> event) {
    return IntStream.rangeClosed(0, MICROS_OF_A_CHANGE / MICROS_A_STEP)
        .parallel()
        .mapToObj(
            step -> {
              Story story = new Story();
              story.runUntilDismissal();
              var marks = new ReachedMarks();
              story.cluster.runFor(Duration.ofNanos(1000L * step * MICROS_A_STEP));

              event.accept(story);

              story.awaitRepair();
              story.assertEveryReplicaIsWhole();
              story.feeds.audit();
              return marks.toList();
            })
        .flatMap(List::stream)
        .toList();
  }

  private static final class Story {
    final SimCluster cluster = new SimCluster(1, 5, StorageSettings.DEFAULT);
    final Segment first = cluster.createTopic(TOPIC).ranges().getFirst();
    final SimBroker writer = cluster.writerOf(TOPIC);
    final SimBroker leader = cluster.leaderFor(TOPIC);
    final List<SimBroker> followers =
        first.placement().followers().stream()
            .map(cluster::withDisk)
            .sorted(Comparator.comparing(leader::equals))
            .toList();
    final SimBroker follower = followers.getFirst();
    final KeyedLoad feeds = KeyedLoad.trickle(cluster, TOPIC).at(200);

    /** The other machines that have been sent records of the first segment, since the drop. */
    final Set<String> sentRecords = new HashSet<>();

    Story() {

      new BillingMember(cluster, "billing", List.of(TOPIC), new BillingMember.BilledRecords());
      cluster.runFor(Duration.ofMillis(500));
    }

    Segment segment() {
      return cluster.describe(TOPIC).ranges().getFirst();
    }

    /** A disk is lost as soon as another takes its name. */
    void runUntilDismissal() {
      follower.machine().wipe();
      follower.start();
      List<Request<?>> said = listen();
      cluster.runUntil(() -> !said.isEmpty() && said.getLast() instanceof DropFollower);
      cluster
          .world()
          .tap(
              sent -> {
                if (Frame.CODEC.decode(sent.frame())
                        instanceof Frame.Call(long id, Replicate request)
                    && !sent.to().equals(follower.machine().name())
                    && request.appends().stream()
                        .anyMatch(append -> append.segment().equals(first.id()))) {
                  sentRecords.add(sent.to());
                } else if (Frame.CODEC.decode(sent.frame())
                    instanceof Frame.Call(long id, TopicRequest.ReplaceFollower request)) {
                  sent.hold(DELAY);
                }
              });
    }

    /** The requests to drop a follower or to stop, from now on. */
    List<Request<?>> listen() {
      List<Request<?>> said = new ArrayList<>();
      cluster
          .world()
          .tap(
              sent -> {
                if (Frame.CODEC.decode(sent.frame())
                        instanceof Frame.Call(long id, Request<?> request)
                    && (request instanceof DropFollower || request instanceof Stop)) {
                  said.add(request);
                }
              });
      return said;
    }

    void crash(SimBroker broker) {
      broker.machine().cutPower();
      cluster.runFor(Duration.ofSeconds(1));
      broker.start();
    }

    void awaitRepair() {
      cluster.runFor(Duration.ofSeconds(2));
      cluster.awaitStatus(status -> status.underReplicated() == 0);
    }

    void assertEveryReplicaIsWhole() {
      feeds.stop();
      cluster.runFor(Duration.ofSeconds(1));
      Segment active = segment();
      RawClient probe = RawClient.posingAsBroker(cluster);
      assertThat(active.placement().replicas())
          .hasSize(3)
          .map(
              disk ->
                  cluster.await(probe.send(cluster.withDisk(disk), new Fence(active))).copy().end())
          .satisfies(ends -> assertThat(Set.copyOf(ends)).hasSize(1));
    }
  }
}
