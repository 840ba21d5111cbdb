package dev.keel.lab.cluster.scenario.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.GroupRequest.CheckCoverage;
import dev.keel.runtime.Plane;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a connection can cost a broker while it has no valid access token. */
class StrangersTest {
  private final SecuredCluster secured = new SecuredCluster(3);
  private final String secret = secured.create("reader", "consume:group:billing");

  @ParameterizedTest(name = "with a token: {0}")
  @ValueSource(booleans = {true, false})
  void onlyACallerWithATokenHasALongFrameDecoded(boolean hasToken) {
    Map<TopicId, StepFunction> positions = new LinkedHashMap<>();
    LongStream.range(0, 2_000).forEach(id -> positions.put(new TopicId(id), StepFunction.ZERO));
    var request = new CheckCoverage(new GroupName("billing"), new DecodedCursor(positions, null));
    TokenConnection connection = connect(hasToken ? secret : null);

    assertThat(connection.tell(new Frame.Call(1, request))).hasSize(hasToken ? 1 : 0);
    assertThat(connection.isClosed()).isEqualTo(!hasToken);
  }

  @ParameterizedTest(name = "with a token: {0}")
  @ValueSource(booleans = {true, false})
  void onlyACallerWithATokenMayPingForEver(boolean hasToken) {
    TokenConnection connection = connect(hasToken ? secret : null);

    for (int i = 0; i < 2_000; i++) {
      connection.send(new Frame.Ping());
    }
    secured.cluster.runFor(Duration.ofSeconds(1));

    assertThat(connection.isClosed()).isEqualTo(!hasToken);
  }

  @Test
  void aConnectionWhoseTokenIsRevokedIsToldSoAndThenClosed() {
    TokenConnection connection = connect(secret);

    secured.revoke("reader");
    secured.cluster.runFor(SecuredCluster.SPREAD);
    assertThat(connection.call(new ClusterRequest.View())).isEqualTo(ErrorCode.UNAUTHENTICATED);

    secured.cluster.runFor(Duration.ofSeconds(10));
    assertThat(connection.isClosed()).isTrue();
  }

  private TokenConnection connect(@Nullable String presented) {
    secured.cluster.runFor(SecuredCluster.SPREAD);
    return new TokenConnection(
        secured.cluster, secured.cluster.brokers().getFirst(), Plane.CLIENTS, presented);
  }
}
