package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.MissedHeartbeatRecord;
import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.broker.vnode.VnodeCommand;
import dev.keel.client.Delivery;
import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.client.internal.group.KeelConsumer;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.disks.Backup;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftRpc;
import dev.keel.simulator.Transmission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An ok commit covers all that was handed out under its cursor, and a refusal is certain. */
class CommitCoverageTest {
  private static final List<String> ARRIVALS = List.of("arrivals");
  private static final String[] ALPHABET = "a b c d e f g h i j k l m n o p".split(" ");

  private final SimCluster cluster = new SimCluster(3);
  private final GroupCalls calls = cluster.client().groupCalls();

  @BeforeEach
  void publish() {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(4));
    cluster.publish("arrivals", ALPHABET);
  }

  @Test
  void aCursorThatRanAheadOfAReleaseIsRefusedAndItsRecordsComeAgain() {
    MemberRef first = join();
    Cursor ahead = fetch(first);
    MemberRef second = join();
    cluster.await(commit(first, null, true));

    assertFails(commit(first, ahead, false), "REFUSED NOT_OWNER");
    assertFails(fetchFrom(first, ahead), "REFUSED NOT_OWNER");
    assertThat(recordsFor(first) + recordsFor(second)).isEqualTo(ALPHABET.length);
  }

  @Test
  void itStaysRefusedWhenTheKeysComeBackCommittedByAnother() {
    MemberRef first = join();
    Cursor ahead = fetch(first);
    MemberRef second = join();
    cluster.await(commit(first, null, true));
    cluster.await(commit(second, fetch(second), false));
    cluster.await(calls.leave(second));

    assertFails(commit(first, ahead, false), "REFUSED NOT_OWNER");
  }

  @Test
  void andWhenTheyComeBackUncommittedTheirRecordsAreDeliveredAgain() {
    MemberRef first = join();
    Cursor ahead = fetch(first);
    MemberRef second = join();
    cluster.await(commit(first, null, true));
    cluster.await(calls.leave(second));

    assertFails(commit(first, ahead, false), "REFUSED NOT_OWNER");
    assertThat(recordsFor(first)).isEqualTo(ALPHABET.length);
  }

  @Test
  void andWhenTheTopicIsMadeAgainNoFetchGoesOnFromIt() {
    MemberRef first = join();
    Cursor ahead = fetch(first);
    MemberRef second = join();
    cluster.await(commit(first, null, true));
    cluster.await(commit(second, fetch(second), false));
    cluster.await(cluster.admin().deleteTopic("arrivals"));
    cluster.createTopic("arrivals");
    join();

    assertFails(fetchFrom(first, ahead), "REFUSED NOT_OWNER");
  }

  @Test
  void aStaleTokenIsARefusalOnlyIfNoCopyOfTheCommitTookEffect() {
    MemberRef member = join();
    FencingToken old = tokenOf(member);
    Cursor committed = fetch(member);
    cluster.await(commit(member, committed, false));
    cluster.publish("arrivals", "q");
    Cursor inHand = fetch(member);
    join();

    for (GroupCalls gateway : List.of(calls, otherGateway())) {
      assertFails(gateway.commit(member, old, committed, false), "UNKNOWN STALE_GENERATION");
      assertFails(gateway.commit(member, old, inHand, false), "REFUSED STALE_GENERATION");
    }
    cluster.brokers().forEach(SimBroker::restart);
    assertFails(calls.commit(member, old, committed, false), "UNKNOWN STALE_TERM");
    cluster.await(commit(member, committed, false));
  }

  @Test
  void theResendOfACommitThatReleasedIsOkUnderANewTerm() {
    MemberRef first = join();
    Cursor cursor = fetch(first);
    join();
    cluster.await(commit(first, cursor, true));
    cluster.brokers().forEach(SimBroker::restart);

    cluster.await(commit(first, cursor, true));

    assertThat(cluster.await(fetchFrom(first, cursor)).records()).isEmpty();
  }

  @Test
  void theResendOfACommitIsNotRefusedOnceItsMemberHasExpired() {
    MemberRef gone = join();
    FencingToken token = tokenOf(gone);
    Cursor cursor = fetch(gone);
    cluster.await(commit(gone, cursor, false));
    cluster.runFor(Member.SESSION_TIMEOUT.plusSeconds(2));

    assertFails(calls.commit(gone, token, cursor, false), "UNKNOWN UNKNOWN_MEMBER");
    assertFails(otherGateway().commit(gone, token, cursor, false), "UNKNOWN UNKNOWN_MEMBER");
    MemberRef again = join();
    assertFails(commit(again, cursor, false), "UNKNOWN NOT_OWNER");
    assertThat(cluster.await(fetchFrom(again, cursor)).records()).isEmpty();
  }

  @Test
  void norIsItWhileTheExpiryIsOnItsWayIntoTheLog() {
    MemberRef gone = join();
    FencingToken token = tokenOf(gone);
    Cursor cursor = fetch(gone);
    cluster.await(commit(gone, cursor, false));
    cluster.runFor(Member.SESSION_TIMEOUT.minusSeconds(1));
    SimBroker coordinator = cluster.coordinatorOf("billing");
    // A round trip outlasts a tick, and is too short to cause an election.
    Duration oneWay = Duration.ofMillis(75);
    for (SimBroker other : cluster.othersThan(coordinator)) {
      cluster.world().setLatency(coordinator.machine(), other.machine(), oneWay, oneWay);
    }
    List<GroupCommand> proposed = new ArrayList<>();
    cluster.world().tap(sent -> groupCommandsIn(sent).forEach(proposed::add));
    var expiry =
        new GroupCommand.Rebalance(gone.group(), List.of(new GroupChange.Remove(gone.member())));
    cluster.runUntil(() -> proposed.contains(expiry));

    assertFails(calls.commit(gone, token, cursor, false), "UNKNOWN UNKNOWN_MEMBER");
    assertThat(proposed)
        .as("the resend found the member still there, and so cleared its missed heartbeats")
        .containsSubsequence(
            expiry, new GroupCommand.RecordMissedHeartbeat(new MissedHeartbeatRecord.Heard(gone)));
    assertThat(cluster.coordinatorOf("billing")).isEqualTo(coordinator);
  }

  @Test
  void aCursorThatItsMemberNeverCommittedIsRefusedThoughASuccessorHasPassedIt() {
    MemberRef gone = join();
    FencingToken token = tokenOf(gone);
    Cursor cursor = fetch(gone);
    cluster.await(calls.leave(gone));
    MemberRef again = join();
    cluster.await(commit(again, fetch(again), false));

    assertFails(calls.commit(gone, token, cursor, false), "REFUSED UNKNOWN_MEMBER");
    assertFails(commit(again, cursor, false), "REFUSED NOT_OWNER");
    assertFails(fetchFrom(again, cursor), "REFUSED NOT_OWNER");
  }

  @Test
  void aHandoverThatIsForgottenIsNotTakenForTheMembersOwnCommit() {
    MemberRef first = join();
    Cursor ahead = fetch(first);
    MemberRef second = join();
    cluster.await(commit(first, null, true));
    cluster.await(commit(second, fetch(second), false));
    for (int i = 0; i < 15; i++) {
      cluster.await(calls.leave(second));
      second = join();
      cluster.await(commit(first, null, true));
    }

    // Its kept keys show that no copy of this commit took effect, until they are committed too.
    assertFails(commit(first, ahead, false), "REFUSED NOT_OWNER");
    cluster.await(commit(first, fetch(first), false));
    assertFails(commit(first, ahead, false), "UNKNOWN NOT_OWNER");
  }

  @Test
  void theLibraryCommitsHoweverManyHandoversAgoItReleased() {
    var member = cluster.await(cluster.client().join("billing", ARRIVALS, Start.EARLIEST));
    Cursor cursor = cluster.await(member.poll(100, Duration.ofSeconds(1))).cursor();
    cluster.await(member.commit(cursor));
    for (int i = 0; i < 15; i++) {
      MemberRef visitor = join();
      cluster.runFor(Duration.ofMillis(200));
      cluster.await(calls.leave(visitor));
    }

    cluster.await(member.commit(cursor));
  }

  @Test
  void skippingExpiredRecordsMovesNoKeyThatTheLibraryHasReleased() {
    // So many members make the rebalance that follows the release wait.
    Stream.generate(() -> calls.join("billing", ARRIVALS, Start.EARLIEST))
        .limit(100)
        .toList()
        .forEach(cluster::await);
    List<String> quiet = List.of("quiet");
    cluster.createTopic("quiet");
    cluster.await(calls.leave(joinTo(quiet)));
    cluster.publish("quiet", "a1", "a2");
    cluster.await(cluster.admin().alterTopic("quiet", old -> old.withRetention(1000, 0)));
    cluster.await(cluster.admin().split("quiet", Bytes.utf8("a")));
    cluster.runFor(Duration.ofSeconds(6));
    var client = cluster.newClient();
    var member = cluster.await(client.keel().join("billing", quiet, Start.EARLIEST));
    joinTo(quiet);
    cluster.runFor(Duration.ofMillis(50));

    cluster.await(member.skipExpired());
    Cursor cursor = cluster.await(member.poll(100, Duration.ZERO)).cursor();
    assertThat(cluster.await(KeelConsumer.assignmentOf(member)).orElseThrow().isRevoking())
        .isTrue();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.await(member.commit(cursor));

    client.machine().pause();
    cluster.runFor(Member.SESSION_TIMEOUT.plusSeconds(2));
    client.machine().resume();
    cluster.runFor(Duration.ofSeconds(3));
    assertFails(member.commit(cursor), "UNKNOWN UNKNOWN_MEMBER");
  }

  @Test
  void theLibraryTellsAResendFromAFirstAttemptOnceItHasLostItsPlace() {
    var client = cluster.newClient();
    var member = cluster.await(client.keel().join("billing", ARRIVALS, Start.EARLIEST));
    Cursor committed = cluster.await(member.poll(4, Duration.ofSeconds(1))).cursor();
    Cursor inHand = cluster.await(member.poll(4, Duration.ofSeconds(1))).cursor();
    cluster.await(member.commit(committed));

    client.machine().pause();
    cluster.runFor(Member.SESSION_TIMEOUT.plusSeconds(2));
    client.machine().resume();
    cluster.runFor(Duration.ofSeconds(3));

    assertFails(member.commit(committed), "UNKNOWN UNKNOWN_MEMBER");
    assertFails(member.commit(inHand), "REFUSED UNKNOWN_MEMBER");
  }

  @Test
  void theLibraryCommitsACursorThatMovedOverNoRecordsOfTheKeysThatItReleased() {
    cluster.createTopic("quiet");
    var early = cluster.await(cluster.client().join("audit", List.of("quiet"), Start.EARLIEST));
    cluster.await(early.leave());
    cluster.publish("quiet", "a1", "a2");
    cluster.await(cluster.admin().alterTopic("quiet", old -> old.withRetention(1000, 0)));
    cluster.await(cluster.admin().split("quiet", Bytes.utf8("a")));
    cluster.runFor(Duration.ofSeconds(30));
    var member = cluster.await(cluster.client().join("audit", List.of("quiet"), Start.EARLIEST));
    cluster.await(member.skipExpired());
    Delivery empty = cluster.await(member.poll(100, Duration.ofSeconds(1)));
    var other = cluster.await(cluster.client().join("audit", List.of("quiet"), Start.EARLIEST));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(empty.records()).isEmpty();
    assertThat(
            cluster
                .await(KeelConsumer.assignmentOf(other))
                .orElseThrow()
                .topics()
                .getFirst()
                .ownedKeys()
                .keys())
        .isNotEqualTo(KeySet.NONE);
    cluster.await(member.commit(empty.cursor()));
  }

  @Test
  void aCursorFromTheFutureMovesNoGroup() {
    MemberRef memberRef = join();
    DecodedCursor real = DecodedCursor.of(fetch(memberRef));
    Map<TopicId, StepFunction> positions = new HashMap<>(real.positions());
    positions.replaceAll((topic, steps) -> steps.map(position -> position + 1));
    Cursor forged = new DecodedCursor(positions, real.issuer());

    assertFails(fetchFrom(memberRef, forged), "REFUSED INVALID_CURSOR");
    assertFails(commit(memberRef, forged, false), "REFUSED INVALID_CURSOR");
    assertFails(calls.join("audit", ARRIVALS, Start.from(forged)), "REFUSED INVALID_CURSOR");
    cluster.await(otherGateway().commit(memberRef, tokenOf(memberRef), real, false));
  }

  @Test
  void norDoesItThroughTheLibrary() {
    var member = cluster.await(cluster.client().join("billing", ARRIVALS, Start.EARLIEST));
    DecodedCursor real =
        DecodedCursor.of(cluster.await(member.poll(100, Duration.ofSeconds(1))).cursor());
    Map<TopicId, StepFunction> positions = new HashMap<>(real.positions());
    positions.replaceAll((topic, steps) -> steps.raisedTo(1000));

    assertFails(
        member.commit(new DecodedCursor(positions, real.issuer())), "REFUSED INVALID_CURSOR");
  }

  /** On NOT_OWNER, unlike INVALID_CURSOR, every client goes on with no cursor. */
  @Test
  void aCursorOfAGenerationThatARestoreTookBackHasLostItsKeys() {
    MemberRef memberRef = join();
    Backup backup = Backup.of(cluster);
    cluster.await(calls.leave(join()));
    cluster.runFor(Duration.ofSeconds(1));
    Cursor cursor = fetch(memberRef);

    backup.restore();
    cluster.runFor(Duration.ofSeconds(5));

    assertFails(fetchFrom(memberRef, cursor), "REFUSED NOT_OWNER");
    assertFails(commit(memberRef, cursor, false), "REFUSED NOT_OWNER");
    assertThat(recordsFor(memberRef)).isEqualTo(ALPHABET.length);
  }

  /** The new records lie now above the cursor and now below it, and the gateway has seen them. */
  @Test
  void aCursorOfRecordsThatARestoreTookBackHasLostItsKeysToo() {
    MemberRef memberRef = join();
    Backup backup = Backup.of(cluster);
    cluster.publish("arrivals", ALPHABET);
    Cursor cursor = fetchAll(memberRef);

    for (int restores = 0; restores < 8; restores++) {
      backup.restore();
      cluster.runFor(Duration.ofSeconds(5));
      cluster.publish("arrivals", ALPHABET);
      fetchAll(memberRef);

      assertFails(commit(memberRef, cursor, false), "REFUSED NOT_OWNER");
      assertFails(fetchFrom(memberRef, cursor), "REFUSED NOT_OWNER");
    }
  }

  private Cursor fetchAll(MemberRef memberRef) {
    Delivery delivery = cluster.await(fetchFrom(memberRef, null));
    while (!delivery.records().isEmpty()) {
      delivery = cluster.await(fetchFrom(memberRef, delivery.cursor()));
    }
    return delivery.cursor();
  }

  private void assertFails(CompletableFuture<?> call, String expected) {
    Failure failure = cluster.awaitFailure(call);
    assertThat(failure.outcome() + " " + failure.code()).isEqualTo(expected);
  }

  private GroupCalls otherGateway() {
    return cluster.newClient().keel().groupCalls();
  }

  private MemberRef join() {
    return joinTo(ARRIVALS);
  }

  private MemberRef joinTo(List<String> topics) {
    var joined = cluster.await(calls.join("billing", topics, Start.EARLIEST));
    return new MemberRef(new GroupName("billing"), joined.member());
  }

  private FencingToken tokenOf(MemberRef memberRef) {
    return cluster.await(calls.heartbeat(memberRef)).token();
  }

  private CompletableFuture<Done> commit(
      MemberRef memberRef, @Nullable Cursor cursor, boolean release) {
    return calls.commit(memberRef, tokenOf(memberRef), cursor, release);
  }

  private CompletableFuture<Delivery> fetchFrom(MemberRef memberRef, @Nullable Cursor cursor) {
    return calls.fetch(
        new FetchRequest(memberRef, tokenOf(memberRef), cursor, 100, Duration.ZERO, false));
  }

  private Cursor fetch(MemberRef memberRef) {
    return cluster.await(fetchFrom(memberRef, null)).cursor();
  }

  private int recordsFor(MemberRef memberRef) {
    return cluster.await(fetchFrom(memberRef, null)).records().size();
  }

  private static Stream<GroupCommand> groupCommandsIn(Transmission sent) {
    if (!(Frame.CODEC.decode(sent.frame()) instanceof Notice.Raft raft)
        || raft.group().equals(VnodeId.ROOT)
        || !(Codec.of(RaftEnvelope.class).decode(raft.message()).message()
            instanceof RaftRpc.AppendEntries append)) {
      return Stream.empty();
    }
    return append.entries().stream()
        .flatMap(
            entry ->
                entry.payload() instanceof RaftEntryPayload.Commands commands
                    ? commands.encoded().stream()
                    : Stream.empty())
        .map(Codec.of(VnodeCommand.class)::decode)
        .flatMap(
            command ->
                command instanceof VnodeCommand.ForGroups forGroups
                    ? Stream.of(forGroups.command())
                    : Stream.empty());
  }
}
