package dev.keel.lab.cluster.scenario.groups;

import static dev.keel.lab.cluster.harness.SimCluster.valuesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.ReadRecord;
import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.BillingMember;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.protocol.wire.GroupRequest.Sync;
import dev.keel.protocol.wire.Notice;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GroupsTest {
  private static final List<String> ARRIVALS = List.of("arrivals");
  private static final String[] ALPHABET = "a b c d e f g h i j k l m n o p".split(" ");

  private final SimCluster cluster = new SimCluster(3);
  private final GroupCalls calls = cluster.client().groupCalls();
  private final BillingMember.BilledRecords billedRecords = new BillingMember.BilledRecords();

  @BeforeEach
  void createTopic() {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(4));
  }

  @Test
  void aWokenCoordinatorRefusesTheOldTerm() {
    var memberRef = join(Start.EARLIEST);
    var old = heartbeat(memberRef).token();
    cluster.publish("arrivals", ALPHABET);
    var cursor = fetch(memberRef, null).cursor();
    var sleeper = cluster.coordinatorOf("billing");
    var probe = new RawClient(cluster);
    cluster.await(probe.send(sleeper, new Sync(memberRef.group(), memberRef.member(), false)));

    sleeper.machine().pause();
    cluster.runFor(Duration.ofMillis(7500));
    var current = heartbeat(memberRef).token();
    var commit =
        probe.send(
            sleeper,
            new Commit(
                memberRef.group(), memberRef.member(), old, DecodedCursor.of(cursor), false));
    var sync = probe.send(sleeper, new Sync(memberRef.group(), memberRef.member(), false));
    cluster.runFor(Duration.ofMillis(200));
    sleeper.machine().resume();

    assertThat(current.term().isAfter(old.term())).isTrue();
    assertThat(current.generation()).isEqualTo(old.generation());
    assertThat(cluster.awaitFailure(commit).outcome()).isEqualTo(Outcome.REFUSED);
    assertThat(cluster.awaitFailure(sync).code()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(cluster.awaitFailure(calls.commit(memberRef, old, cursor, false)).code())
        .isEqualTo(ErrorCode.STALE_TERM);
    assertThat(fetch(memberRef, null).records()).hasSize(ALPHABET.length);
  }

  /** It was taking commits with no round until the moment that it stopped. */
  @Test
  void aBusyCoordinatorThatWakesCutOffStillRefusesForCertain() {
    var memberRef = join(Start.EARLIEST);
    var token = heartbeat(memberRef).token();
    var sleeper = cluster.coordinatorOf("billing");
    var probe = new RawClient(cluster);
    cluster.publish("arrivals", "a1");
    var first = fetch(memberRef, null).cursor();
    cluster.publish("arrivals", "a2");
    var second = fetch(memberRef, first).cursor();
    cluster.await(
        probe.send(
            sleeper,
            new Commit(
                memberRef.group(), memberRef.member(), token, DecodedCursor.of(first), false)));

    sleeper.machine().pause();
    cluster.isolate(sleeper);
    var commit =
        probe.send(
            sleeper,
            new Commit(
                memberRef.group(), memberRef.member(), token, DecodedCursor.of(second), false));
    cluster.runFor(Duration.ofMillis(300));
    sleeper.machine().resume();

    assertThat(cluster.awaitFailure(commit).outcome()).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void norDoesOneWhoseClockStoodStillAcceptARepeatedCommit() {
    var memberRef = join(Start.EARLIEST);
    var old = heartbeat(memberRef).token();
    cluster.publish("arrivals", ALPHABET);
    var commit =
        new Commit(
            memberRef.group(),
            memberRef.member(),
            old,
            DecodedCursor.of(fetch(memberRef, null).cursor()),
            false);
    var sleeper = cluster.coordinatorOf("billing");
    var probe = new RawClient(cluster);
    cluster.await(probe.send(sleeper, commit));

    sleeper.machine().clock().runAt(0);
    cluster.isolate(sleeper);
    sleeper.machine().pause();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(heartbeat(memberRef).token().term().isAfter(old.term())).isTrue();
    sleeper.machine().resume();
    sleeper.machine().clock().runAt(1);

    assertThat(cluster.awaitFailure(probe.send(sleeper, commit)).isRefusal()).isTrue();
  }

  @Test
  void aWaitingStreamGetsNothingPublishedAfterItsTokenWentStale() {
    var memberRef = join(Start.EARLIEST);
    fetch(memberRef, null);
    var token = heartbeat(memberRef).token();
    var probe = new RawClient(cluster);
    var streams =
        cluster.describe("arrivals").ranges().stream()
            .map(segment -> probe.fetch(segment, memberRef, token))
            .toList();
    cluster.runFor(Duration.ofSeconds(1));

    join(Start.EARLIEST);
    cluster.publish("arrivals", ALPHABET);

    assertThat(streams)
        .allSatisfy(
            stream ->
                assertThat(cluster.awaitFailure(stream).code())
                    .isEqualTo(ErrorCode.STALE_GENERATION));
  }

  @Test
  void aStaleTokenIsNotEvenToldThatThereAreNoRecords() {
    var memberRef = join(Start.EARLIEST);
    fetch(memberRef, null);
    var stale = heartbeat(memberRef).token();
    join(Start.EARLIEST);

    var stream =
        new RawClient(cluster)
            .fetch(cluster.describe("arrivals").ranges().getFirst(), memberRef, stale);

    assertThat(cluster.awaitFailure(stream).code()).isEqualTo(ErrorCode.STALE_GENERATION);
  }

  @Test
  void aCutOffCoordinatorThatHasTheRecordsReleasesNone() {
    var memberRef = join(Start.EARLIEST);
    var token = heartbeat(memberRef).token();
    cluster.publish("arrivals", ALPHABET);
    var coordinator = cluster.coordinatorOf("billing");
    var itsOwn =
        cluster.describe("arrivals").ranges().stream()
            .filter(segment -> cluster.withDisk(segment.placement().writer()).equals(coordinator))
            .findFirst()
            .orElseThrow();
    var probe = new RawClient(cluster);
    cluster.await(probe.fetch(itsOwn, memberRef, token));

    cluster.isolate(coordinator);

    assertThat(cluster.awaitFailure(probe.fetch(itsOwn, memberRef, token)).isRefusal()).isTrue();
  }

  @Test
  void membersCarryOnThroughAFailoverInTheSameGeneration() {
    var feeds = KeyedLoad.trickle(cluster, "arrivals");
    var members = List.of(biller(), biller(), biller());
    cluster.runFor(Duration.ofSeconds(3));
    var before = members.getFirst().assignment().token();

    cluster.pause(cluster.coordinatorOf("billing"), Duration.ofSeconds(8));
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(members.getFirst().assignment().token().term().isAfter(before.term())).isTrue();
    assertThat(members.getFirst().assignment().token().generation()).isEqualTo(before.generation());
    assertEverythingBilledOnce(feeds);
  }

  @Test
  void keysAreHandedOverOnlyOnceTheyAreReleased() {
    var first = join(Start.EARLIEST);
    cluster.publish("arrivals", ALPHABET);
    var cursor = fetch(first, null).cursor();

    var second = join(Start.EARLIEST);
    assertThat(heartbeat(first).isRevoking()).isTrue();
    assertThat(keysOf(second).isEmpty()).isTrue();
    cluster.await(calls.commit(first, heartbeat(first).token(), cursor, true));

    assertThat(keysOf(first).share()).isEqualTo(0.5);
    assertThat(keysOf(second)).isEqualTo(KeySet.ALL.minus(keysOf(first)));
    assertThat(fetch(second, null).records()).isEmpty();
  }

  @Test
  void aMergedRangeIsServedOnlyToTheMemberThatKeepsItAndOnlyForTheKeysThatItHas() {
    cluster.await(cluster.admin().alterTopic("arrivals", settings -> settings.withMinRanges(1)));
    var first = join(Start.EARLIEST);
    var second = join(Start.EARLIEST);
    cluster.await(calls.commit(first, heartbeat(first).token(), null, true));
    for (String key : ALPHABET) {
      cluster.runUntil(cluster.admin().merge("arrivals", Bytes.utf8(key))::isDone);
    }
    assertThat(cluster.describe("arrivals").ranges()).hasSize(1);
    cluster.publish("arrivals", ALPHABET);
    // The coordinator hears of the merge from this fetch.
    var telling = new FetchRequest(first, heartbeat(first).token(), null, 1, Duration.ZERO, false);
    cluster.runUntil(calls.fetch(telling)::isDone);
    cluster.runFor(Duration.ofSeconds(1));
    var successor = heartbeat(first).isRevoking() ? second : first;
    var loser = successor.equals(first) ? second : first;

    KeySet kept = heartbeat(successor).topics().getFirst().ownedKeys().keys();
    Assignment losing = heartbeat(loser);
    var refused =
        new RawClient(cluster)
            .follow(
                cluster.describe("arrivals").ranges().getFirst(),
                losing.topics().getFirst().committed(),
                new Notice.Subscribe.MemberToken(loser, losing.token()));
    assertThat(cluster.awaitFailure(refused).code()).isEqualTo(ErrorCode.NOT_OWNER);
    Duration asked = cluster.world().now();
    var lost = fetch(loser, null);
    assertThat(lost.records()).isEmpty();
    assertThat(lost.revoking()).isTrue();
    assertThat(cluster.world().now().minus(asked)).isLessThan(Duration.ofSeconds(1));
    var early = fetch(successor, null);
    cluster.await(calls.commit(loser, losing.token(), null, true));

    Map<Boolean, List<String>> byKept =
        Arrays.stream(ALPHABET)
            .collect(
                Collectors.partitioningBy(key -> kept.contains(KeyRange.hash(Bytes.utf8(key)))));
    assertThat(valuesOf(early.records()))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(byKept.get(true));
    assertThat(valuesOf(fetch(successor, early.cursor()).records()))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(byKept.get(false));
  }

  @Test
  void aCursorSpeaksOnlyForKeysHeldUnbrokenSinceItWasIssued() {
    var first = join(Start.EARLIEST);
    var cursor = fetch(first, null).cursor();
    cluster.publish("arrivals", ALPHABET);
    var second = join(Start.EARLIEST);
    cluster.await(calls.commit(first, heartbeat(first).token(), cursor, true));
    var theirs = fetch(second, null);
    cluster.await(calls.commit(second, heartbeat(second).token(), theirs.cursor(), false));

    cluster.await(calls.leave(second));

    assertThat(theirs.records()).isNotEmpty();
    assertThat(valuesOf(fetch(first, cursor).records()))
        .hasSize(ALPHABET.length - theirs.records().size())
        .doesNotContainAnyElementsOf(valuesOf(theirs.records()));
  }

  @Test
  void aMemberThatHasLeftCanDoNothing() {
    var memberRef = join(Start.EARLIEST);
    var token = heartbeat(memberRef).token();

    cluster.await(calls.leave(memberRef));

    assertThat(cluster.awaitFailure(calls.commit(memberRef, token, null, false)).code())
        .isEqualTo(ErrorCode.UNKNOWN_MEMBER);
  }

  @Test
  void aSilentMemberLosesItsKeysAfterTenSeconds() {
    var feeds = KeyedLoad.trickle(cluster, "arrivals");
    var frozen = biller();
    var other = biller();
    cluster.runFor(Duration.ofSeconds(3));

    frozen.client.machine().pause();
    cluster.runFor(Duration.ofSeconds(7));
    assertThat(keysOf(other.assignment()).share()).isEqualTo(0.5);
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(keysOf(other.assignment())).isEqualTo(KeySet.ALL);
    frozen.client.machine().resume();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(frozen.restarts()).isOne();
    assertEverythingBilledOnce(feeds);
  }

  @Test
  void membersComeAndGoWithNothingDeliveredTwice() {
    var feeds = KeyedLoad.trickle(cluster, "arrivals");
    var staying = biller();
    var going = biller();
    cluster.runFor(Duration.ofSeconds(2));
    var kept = keysOf(staying.assignment());

    going.leave();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(keysOf(staying.assignment()).containsAll(kept)).isTrue();
    var later = biller();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(later.billed()).isPositive();
    assertEverythingBilledOnce(feeds);
    assertThat(billedRecords.deliveries).isEqualTo(feeds.total());
  }

  @Test
  void aGroupReadsSeveralTopicsUnderOneCursor() {
    cluster.createTopic("departures");
    cluster.publish("arrivals", "a");
    cluster.publish("departures", "d");
    var memberRef =
        seatOf(
            cluster.await(
                calls.join("billing", List.of("arrivals", "departures"), Start.EARLIEST)));

    var both = fetch(memberRef, null);
    cluster.await(calls.commit(memberRef, heartbeat(memberRef).token(), both.cursor(), false));

    assertThat(both.records())
        .extracting(ReadRecord::topic)
        .containsExactlyInAnyOrder("arrivals", "departures");
    assertThat(fetch(memberRef, null).records()).isEmpty();
  }

  @Test
  void latestIsResolvedOnceForTheGroup() {
    cluster.publish("arrivals", "a1");
    cluster.await(calls.leave(join(Start.LATEST)));
    cluster.publish("arrivals", "a2");

    assertThat(valuesOf(fetch(join(Start.LATEST), null).records())).containsExactly("a2");
  }

  @Test
  void lagIsCountedInRecordsAndInTime() {
    var memberRef = join(Start.EARLIEST);
    cluster.publish("arrivals", ALPHABET);
    cluster.await(cluster.admin().split("arrivals", Bytes.utf8("a")));
    cluster.runFor(Duration.ofSeconds(5));
    cluster.publish("arrivals", "a2");

    var behind = cluster.await(cluster.admin().describeGroup("billing")).lag();
    cluster.await(
        calls.commit(
            memberRef, heartbeat(memberRef).token(), fetch(memberRef, null).cursor(), false));

    assertThat(behind.records()).isEqualTo(ALPHABET.length + 1);
    assertThat(behind.millis()).isBetween(5000L, 5200L);
    assertThat(cluster.await(cluster.admin().describeGroup("billing")).lag()).isEqualTo(Lag.NONE);
  }

  @Test
  void aGroupMadeAgainStartsAfreshButCountsOn() {
    cluster.publish("arrivals", "a1");
    var old = join(Start.LATEST);
    var token = heartbeat(old).token();
    assertThat(cluster.awaitFailure(cluster.admin().deleteGroup("billing")).code())
        .isEqualTo(ErrorCode.CONFLICT);
    cluster.await(calls.leave(old));

    cluster.await(cluster.admin().deleteGroup("billing"));
    assertThat(cluster.await(cluster.admin().listGroups())).isEmpty();
    var fresh = join(Start.EARLIEST);

    assertThat(heartbeat(fresh).token().generation().isAfter(token.generation())).isTrue();
    assertThat(valuesOf(fetch(fresh, null).records())).containsExactly("a1");
  }

  @Test
  void aGroupOutlivesARestartOfEveryBroker() {
    var memberRef = join(Start.EARLIEST);
    cluster.publish("arrivals", "a1");
    var token = heartbeat(memberRef).token();
    cluster.await(calls.commit(memberRef, token, fetch(memberRef, null).cursor(), false));

    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    cluster.brokers().forEach(SimBroker::start);
    cluster.publish("arrivals", "a2");

    assertThat(heartbeat(memberRef).token().generation()).isEqualTo(token.generation());
    assertThat(valuesOf(fetch(memberRef, null).records())).containsExactly("a2");
  }

  private BillingMember biller() {
    return new BillingMember(cluster, "billing", ARRIVALS, billedRecords);
  }

  private void assertEverythingBilledOnce(KeyedLoad feeds) {
    feeds.stop();
    cluster.runFor(Duration.ofSeconds(2));
    billedRecords.assertBalanced(cluster.read("arrivals", Start.EARLIEST).records());
  }

  private MemberRef join(Start start) {
    return seatOf(cluster.await(calls.join("billing", ARRIVALS, start)));
  }

  private static MemberRef seatOf(Assignment assignment) {
    return new MemberRef(new GroupName("billing"), assignment.member());
  }

  private Assignment heartbeat(MemberRef memberRef) {
    return cluster.await(calls.heartbeat(memberRef));
  }

  private Delivery fetch(MemberRef memberRef, @Nullable Cursor cursor) {
    return cluster.await(
        calls.fetch(
            new FetchRequest(
                memberRef, heartbeat(memberRef).token(), cursor, 100, Duration.ZERO, false)));
  }

  private KeySet keysOf(MemberRef memberRef) {
    return keysOf(heartbeat(memberRef));
  }

  private static KeySet keysOf(Assignment assignment) {
    return assignment.topics().getFirst().ownedKeys().keys();
  }
}
