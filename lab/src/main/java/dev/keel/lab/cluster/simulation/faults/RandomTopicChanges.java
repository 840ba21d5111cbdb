package dev.keel.lab.cluster.simulation.faults;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.Bytes;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.lab.fault.FaultKind;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.TopicDescription;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Splits, merges and alters a topic during the faults, and judges the outcomes: a change that was
 * ok is there, one that was refused is not, and none is made twice. The topic has no traffic, so
 * Keel splits none of its ranges by itself.
 */
public final class RandomTopicChanges {
  /** What the operator was told. */
  public enum Told {
    OK,
    REFUSED,
    UNKNOWN
  }

  /** The least and the most that the answers so far allow: a count, or a set of bits. */
  private static final class Bounds {
    long least;
    long most;

    boolean allowsCount(long count) {
      return least <= count && count <= most;
    }

    boolean allowsBits(long bits) {
      return (least & ~bits) == 0 && (bits & ~most) == 0;
    }

    @Override
    public String toString() {
      return least + " to " + most;
    }
  }

  private static final String TOPIC = "changes";
  private static final Duration MEAN_GAP = Duration.ofMillis(700);
  private static final int MOST_RANGES = 4;

  /** How long ranges must be quiet before Keel merges them by itself. */
  private static final Duration QUIET = Duration.ofSeconds(45);

  /** Each change of the settings sets another bit of the segments' age, below this one. */
  private static final long AGE_MILLIS = 1L << 40;

  private final SimCluster cluster;
  private final RunLog runLog;
  private final RandomChoices random;
  private final Bounds splits = new Bounds();
  private final Bounds merges = new Bounds();
  private final Bounds settings = new Bounds();
  private final Duration mayMergeByItselfAt;
  private TopicDescription last;
  private long nextBit = 1;
  private boolean ended;
  private boolean idle;

  public RandomTopicChanges(SimCluster cluster, NemesisProfile nemesis, RunLog runLog) {
    this.cluster = cluster;
    this.runLog = runLog;
    this.random = new RandomChoices(cluster.world().random());
    this.last = cluster.createTopic(TOPIC, withAge(TopicSettings.DEFAULT, AGE_MILLIS));
    int fastestClock =
        nemesis.faults().contains(FaultKind.CLOCK_DRIFT) ? SimMachineFaults.FASTEST_CLOCK : 1;
    this.mayMergeByItselfAt = cluster.world().now().plus(QUIET.dividedBy(fastestClock));
  }

  public void begin() {
    cluster.world().after(random.gap(MEAN_GAP), this::change);
  }

  /** Begins no more changes, and says when the last has been answered. */
  public BooleanSupplier end() {
    ended = true;
    return () -> idle;
  }

  public void check() {
    judge(cluster.describe(TOPIC));
  }

  private void change() {
    idle = ended;
    if (idle) {
      return;
    }
    Bytes key = Bytes.utf8("k" + random.from(0, 9));
    if (nextBit < AGE_MILLIS && random.oneIn(3)) {
      long bit = nextBit;
      nextBit *= 2;
      make(
          "alter",
          settings,
          bit,
          admin -> admin.alterTopic(TOPIC, old -> withAge(old, old.segmentMillis() + bit)));
    } else if (last.ranges().size() < random.from(1, MOST_RANGES)) {
      make("split", splits, 1, admin -> admin.split(TOPIC, key));
    } else {
      make("merge", merges, 1, admin -> admin.merge(TOPIC, key));
    }
  }

  private void make(
      String what, Bounds bounds, long step, Function<ClusterAdmin, CompletableFuture<?>> call) {
    runLog.note(what + " " + TOPIC);
    bounds.most += step;
    if (random.oneIn(20)) {
      // Faults alone seldom outlast a call's retries, and so leave its outcome unknown.
      SimClient operator = cluster.newClient();
      var unused = call.apply(operator.keel().clusterAdmin());
      cluster.world().after(random.micros(1_000, 50_000), operator.machine()::kill);
      learn(Told.UNKNOWN, bounds, step);
    } else {
      var unused =
          call.apply(cluster.admin())
              .whenComplete(
                  (done, thrown) -> afterwards(() -> learn(toldBy(thrown), bounds, step)));
    }
  }

  private void learn(Told told, Bounds bounds, long step) {
    runLog.note("the change of " + TOPIC + " is " + told);
    runLog.count("topic_changes", told, 1);
    bounds.least += told == Told.OK ? step : 0;
    bounds.most -= told == Told.REFUSED ? step : 0;
    var unused =
        cluster
            .admin()
            .describeTopic(TOPIC)
            .whenComplete(
                (topic, thrown) ->
                    afterwards(
                        () -> {
                          if (topic != null) {
                            judge(topic);
                          }
                          begin();
                        }));
  }

  private void judge(TopicDescription topic) {
    long merged = 1 + topic.splits() - topic.ranges().size();
    boolean mayMergeByItself = cluster.world().now().compareTo(mayMergeByItselfAt) > 0;
    if (!splits.allowsCount(topic.splits())
        || !(mayMergeByItself ? merges.least <= merged : merges.allowsCount(merged))
        || !settings.allowsBits(topic.settings().segmentMillis() - AGE_MILLIS)
        || topic.layoutVersion() < last.layoutVersion()
        || topic.settingsVersion() < last.settingsVersion()) {
      throw new AssertionError(
          "After %s splits, %s merges and settings %s, %s became %s."
              .formatted(splits, merges, settings, last, topic));
    }
    last = topic;
  }

  /** Goes on outside the future, which would swallow what {@code next} throws. */
  private void afterwards(Runnable next) {
    cluster.world().after(Duration.ZERO, next);
  }

  private static Told toldBy(@Nullable Throwable thrown) {
    return switch (thrown) {
      case null -> Told.OK;
      case CompletionException wrapped -> toldBy(wrapped.getCause());
      case KeelException failed -> Failure.of(failed).isRefusal() ? Told.REFUSED : Told.UNKNOWN;
      default -> throw new AssertionError("A change of a topic threw.", thrown);
    };
  }

  private static TopicSettings withAge(TopicSettings settings, long millis) {
    return settings.withSegments(settings.segmentBytes(), millis);
  }
}
