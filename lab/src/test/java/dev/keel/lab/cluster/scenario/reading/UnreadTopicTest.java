package dev.keel.lab.cluster.scenario.reading;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.scenario.fixture.OpenStream;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.MemberRef;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group stops revoking permits in a topic that no member reads, until one reads it again. */
class UnreadTopicTest extends PermitFixture {
  private OpenStream old;

  @BeforeEach
  void leaveTheTopic() {
    old = streamWithPermit();
    cluster.await(calls.leave(holder));
    cluster.await(calls.leave(idler));
  }

  @Test
  void itsLastPermitsAreRevoked() {
    assertIsFenced(old);
  }

  @Test
  void theGroupOutlivesAllItsReplicas() {
    keepersOf(segment).forEach(broker -> broker.machine().cutPower());
    cluster.runFor(Duration.ofMinutes(1));

    cluster.await(cluster.admin().deleteGroup(group));
  }

  @Test
  void aLaterMembersPermitIsRevokedAsBefore() {
    Assignment joined = join();
    var member = new MemberRef(holder.group(), joined.member());
    var stream = new OpenStream(cluster, segment, member, joined.token(), WIDE);
    assertThat(stream.awaitServed()).isTrue();

    join();

    assertIsFenced(stream);
  }
}
