package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keel.common.Bytes;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.gateway.api.HttpApi;
import dev.keel.gateway.http.HttpRoute;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.group.Member;
import dev.keel.runtime.access.Authenticator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * "Each record is covered by the successful commit of at most one member." These members go through
 * the gateway's own routes, forge nothing, and bill only after a commit has been answered ok.
 */
class HttpCommitTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String[] ALPHABET = "a b c d e f g h i j k l m n o p".split(" ");

  private final SimCluster cluster = new SimCluster(3);
  private final List<HttpRoute> routes =
      HttpApi.routes(cluster.client(), () -> false, Optional::empty, Runnable::run);
  private final List<String> bills = new ArrayList<>();

  @BeforeEach
  void publish() {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(4));
    cluster.publish("arrivals", ALPHABET);
  }

  @Test
  void aCursorOfAnEarlierSessionIsNotCommittedAfterJoiningAgain() {
    String slow = join();
    JsonNode batch = fetch(slow);
    cluster.runFor(Member.SESSION_TIMEOUT.plusSeconds(2));
    String other = join();
    assertThat(commitAndBill(other, fetch(other), false)).isTrue();
    assertThat(commitAndBill(slow, batch, false)).isFalse(); // UNKNOWN_MEMBER: "join again".

    commitAndBill(join(), batch, false);

    assertThat(bills).containsExactlyInAnyOrder(ALPHABET);
  }

  @Test
  void norIsOneForKeysThatHaveBeenReleasedSince() {
    String first = join();
    JsonNode inHand = fetch(first);
    String second = join();
    // Its heartbeat says "revoking", so it releases, with all that it has finished: nothing yet.
    call("/commit", first, token(first).put("release", true));
    assertThat(commitAndBill(second, fetch(second), false)).isTrue();

    commitAndBill(first, inHand, false);

    assertThat(bills).doesNotHaveDuplicates();
  }

  private boolean commitAndBill(String member, JsonNode batch, boolean release) {
    try {
      call(
          "/commit",
          member,
          token(member).put("cursor", batch.get("cursor").asText()).put("release", release));
    } catch (KeelException refused) {
      return false;
    }
    batch.get("records").forEach(record -> bills.add(record.get("value").asText()));
    return true;
  }

  private String join() {
    ObjectNode body = JSON.createObjectNode();
    body.putArray("topics").add("arrivals");
    return call("/members", "", body).get("member").asText();
  }

  private JsonNode fetch(String member) {
    return call("/fetch", member, token(member));
  }

  private ObjectNode token(String member) {
    ObjectNode standing = (ObjectNode) call("/heartbeat", member, JSON.createObjectNode());
    return standing.retain("term", "generation");
  }

  private JsonNode call(String ending, String member, JsonNode body) {
    HttpRoute route =
        routes.stream().filter(each -> each.toString().endsWith(ending)).findFirst().orElseThrow();
    var request =
        new RoutedRequest(
            Map.of("group", "billing", "member", member),
            Map.of(),
            Bytes.utf8(body.toString()),
            Authenticator.disabled().authenticate(null, "test"));
    return JSON.valueToTree(cluster.await(route.handler().apply(request).answer()));
  }
}
