package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.VnodeRequest;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Any token may ask for the cluster's view or a vnode's names: a few bytes, with a long answer. */
class DescriptionFloodTest {
  private static final int FLOOD = 200;
  private static final Request<?> NO_ROUTES = new ClusterRequest.GetRoutes(List.of(), List.of());

  private final SimCluster cluster = new SimCluster(1);
  private final RawClient client = new RawClient(cluster);
  private final SimBroker broker = cluster.coordinatorOf("billing");

  @Test
  void aFloodOfViewsHoldsUpNoOtherRequest() {
    assertThat(answersAheadOf(NO_ROUTES, new ClusterRequest.View())).isLessThan(FLOOD / 2);
  }

  @Test
  void norDoesOneOfListings() {
    VnodeId vnode = cluster.await(cluster.admin().view()).map().ring().ownerOf("billing");
    var listing = new VnodeRequest.ListGroups(vnode, Long.MIN_VALUE);

    assertThat(answersAheadOf(NO_ROUTES, listing)).isLessThan(FLOOD / 2);
  }

  @Test
  void norDoesOneOfRoutes() {
    var routes = new ClusterRequest.GetRoutes(Collections.nCopies(64, 0L), List.of());

    assertThat(answersAheadOf(new ClusterRequest.View(), routes)).isLessThan(FLOOD / 2);
  }

  private long answersAheadOf(Request<?> other, Request<?> request) {
    cluster.await(client.send(broker, request));
    List<? extends CompletableFuture<?>> flood =
        Stream.generate(() -> client.send(broker, request)).limit(FLOOD).toList();
    var ahead =
        client
            .send(broker, other)
            .thenApply(answer -> flood.stream().filter(CompletableFuture::isDone).count());
    flood.forEach(cluster::await);
    return cluster.await(ahead);
  }
}
