package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.FetchSession;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.client.internal.group.TopicAuthorizer;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A gateway keeps a member's streams open between its fetches, and a topic is made again then. */
class RemadeBetweenFetchesTest {
  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);
  private final GroupCalls calls = cluster.client().groupCalls();
  private final FetchSession session = calls.openFetchSession(TopicAuthorizer.ALLOW_ALL);

  @Test
  void theNextFetchIsToldOfTheNewGenerationAndNotOfAnInvalidCursor() {
    cluster.createTopic("arrivals");
    cluster.createTopic("cargo");
    cluster.publish("cargo", "c1");
    Assignment joined =
        cluster.await(calls.join("billing", List.of("arrivals", "cargo"), Start.EARLIEST));
    Cursor cursor = cluster.await(fetch(joined, null)).cursor();

    cluster.await(cluster.admin().deleteTopic("arrivals"));
    cluster.createTopic("arrivals");
    cluster.publish("cargo", "c2");
    cursor = cluster.await(fetch(joined, cursor)).cursor();
    cluster.runFor(Duration.ofMillis(100));

    assertThat(cluster.awaitFailure(fetch(joined, cursor)).code())
        .isEqualTo(ErrorCode.STALE_GENERATION);
  }

  private CompletableFuture<Delivery> fetch(Assignment joined, @Nullable Cursor cursor) {
    var member = new MemberRef(new GroupName("billing"), joined.member());
    return session.fetch(
        new FetchRequest(member, joined.token(), cursor, 500, Duration.ofSeconds(1), false));
  }
}
