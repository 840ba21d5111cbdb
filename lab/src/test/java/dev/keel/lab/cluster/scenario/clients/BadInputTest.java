package dev.keel.lab.cluster.scenario.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.DeleteCopy;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Plane;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each kind of bad input is refused with its own code, stores nothing, and harms no other client.
 */
class BadInputTest {
  private final SimCluster cluster = new SimCluster(10, 3, StorageSettings.DEFAULT);
  private final Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
  private final KeyedLoad bystander = KeyedLoad.trickle(cluster, "arrivals");
  private final Producer producer = cluster.client().producer();

  @BeforeEach
  void letTrafficFlow() {
    cluster.runFor(Duration.ofMillis(100));
  }

  @AfterEach
  void nothingWasStoredAndNobodyHarmed() {
    cluster.runFor(Duration.ofMillis(100));
    bystander.audit();
    assertThat(bystander.longestWait()).isLessThan(Duration.ofMillis(200));
  }

  @Test
  void anOversizedRecord() {
    String tooLong = "x".repeat(ClusterMap.DEFAULT_MAX_RECORD_BYTES);

    assertRefused(producer.send("arrivals", "k", tooLong), ErrorCode.TOO_LARGE);
    assertRefused(new RawClient(cluster).produce(segment, 0, 1, tooLong), ErrorCode.TOO_LARGE);
  }

  @Test
  void aBatchThatIsNotPackedRecords() {
    var garbage =
        new Produce(segment.id(), new ProducerId(1), 0, new long[] {1}, Bytes.utf8("not records"));

    assertRefused(
        new RawClient(cluster).send(cluster.writerOf("arrivals"), garbage), ErrorCode.BAD_REQUEST);
  }

  @Test
  void aRequestThatOnlyBrokersMayMake() {
    var answer =
        new RawClient(cluster)
            .send(cluster.writerOf("arrivals"), new DeleteCopy(segment.id(), Long.MAX_VALUE));

    assertThat(cluster.awaitFailure(answer).code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aLookUpThatNamesOneVnodeOverAndOverIsToldOfItOnce() {
    VnodeId vnode = cluster.await(cluster.admin().view()).map().ring().ownerOf("arrivals");
    var question = new Request.FindLeader(vnode, Term.NONE, Collections.nCopies(100, vnode));

    var found = cluster.await(new RawClient(cluster).send(cluster.leaderFor("arrivals"), question));

    assertThat(found.others()).containsExactly(found.leader());
  }

  @Test
  void aMalformedFrame() {
    SimClient vandal = cluster.newClient();
    AtomicBoolean closed = new AtomicBoolean();
    Connection.Handler handler =
        new Connection.Handler() {
          @Override
          public void onFrame(Bytes frame) {}

          @Override
          public void onClosed() {
            closed.set(true);
          }
        };
    Address writer = cluster.writerOf("arrivals").address();

    vandal
        .loop()
        .execute(
            () ->
                vandal
                    .network()
                    .connect(vandal.loop(), writer, Plane.DATA, handler)
                    .send(Bytes.utf8("GET / HTTP/1.1")));

    cluster.runUntil(closed::get);
  }

  @Test
  void anUnknownTopicOrABadName() {
    assertRefused(producer.send("arivals", "k", "v"), ErrorCode.NO_SUCH_TOPIC);
    assertRefused(
        cluster.client().join("billing", List.of("arrivals", "arivals"), Start.EARLIEST),
        ErrorCode.NO_SUCH_TOPIC);
    assertRefused(producer.send("../etc", "k", "v"), ErrorCode.BAD_REQUEST);
    assertRefused(
        cluster.client().join("", List.of("arrivals"), Start.EARLIEST), ErrorCode.BAD_REQUEST);

    assertThat(cluster.await(cluster.admin().listTopics())).containsExactly("arrivals");
    assertThat(cluster.await(cluster.admin().listGroups())).isEmpty();
  }

  @Test
  void aCursorFromAnotherTopicOrGroup() {
    cluster.createTopic("departures");
    var foreign = cluster.read("departures", Start.LATEST).cursor();
    var billing =
        cluster.await(cluster.client().join("billing", List.of("arrivals"), Start.EARLIEST));
    var audit = cluster.await(cluster.client().join("audit", List.of("arrivals"), Start.EARLIEST));

    assertRefused(cluster.client().read("arrivals", Start.from(foreign)), ErrorCode.INVALID_CURSOR);
    assertRefused(billing.commit(foreign), ErrorCode.INVALID_CURSOR);
    assertRefused(
        billing.commit(cluster.await(audit.poll(1, Duration.ZERO)).cursor()),
        ErrorCode.INVALID_CURSOR);
  }

  private void assertRefused(CompletableFuture<?> attempt, ErrorCode code) {
    Failure failure = cluster.awaitFailure(attempt);
    assertThat(failure.code()).isEqualTo(code);
    assertThat(failure.outcome()).isEqualTo(Outcome.REFUSED);
  }
}
