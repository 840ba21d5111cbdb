package dev.keel.lab.cluster.scenario.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.access.AccessSecret;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One broker is started with another bootstrap token, or with none. */
class OddBootstrapTokenTest {
  private final SimCluster cluster = new SecuredCluster(3).cluster;

  @ParameterizedTest(name = "it has a token: {0}")
  @ValueSource(booleans = {false, true})
  void itTakesNoPartUntilItHasTheRightOne(boolean hasToken) {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    SimBroker odd = cluster.leaderFor("arrivals");
    var other = AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, cluster.world().random());
    String oddSecret = hasToken ? other.reveal() : null;
    odd.useBootstrapTokens(hasToken ? List.of(other) : List.of());
    odd.restart();
    cluster.runFor(Duration.ofSeconds(8));

    var stranger = cluster.newClient(List.of(odd.address()), oddSecret).keel();
    cluster.awaitFailure(stranger.admin().deleteTopic("arrivals"));
    assertThat(odd.whyNotReady()).isPresent();

    odd.useBootstrapTokens(List.of(requireNonNull(cluster.bootstrapToken())));
    odd.restart();
    cluster.runUntil(() -> odd.whyNotReady().isEmpty());
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1");
  }
}
