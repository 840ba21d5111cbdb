package dev.keel.lab.cluster.process.http;

import static dev.keel.lab.cluster.process.fixture.HttpScript.assertNumbered;
import static dev.keel.lab.cluster.process.fixture.HttpScript.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.HttpMember;
import dev.keel.lab.cluster.process.fixture.HttpScript;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a script is told when real brokers die. */
class HttpFailuresIT {
  @AutoClose private final DevClusterFixture cluster = DevClusterFixture.start();

  @Test
  void aNewCoordinatorRefusesTheOldTermAndKeepsTheGeneration() {
    HttpScript anywhere = new HttpScript(cluster.brokers());
    String topic = anywhere.topic("arrivals", 3);
    new HttpMember(anywhere, "billing", "arrivals").leave();
    int coordinator =
        cluster.indexOf(anywhere.ask("GET /v1/groups/billing").ok().get("coordinator").asText());
    HttpScript httpScript = new HttpScript(List.of(cluster.brokers().get((coordinator + 1) % 3)));
    HttpMember member = new HttpMember(httpScript, "billing", "arrivals");
    httpScript.publish(topic, 0, 100);
    assertNumbered(member.drain(), 0, 100);
    JsonNode before = member.heartbeat();

    cluster.kill(coordinator);

    assertThat(member.with("fetch", Map.of()).problem()).isEqualTo("409 STALE_TERM refused");
    assertThat(member.with("commit", Map.of()).problem()).isEqualTo("409 STALE_TERM refused");
    JsonNode after = member.heartbeat();
    assertThat(after.get("term").asLong()).isGreaterThan(before.get("term").asLong());
    assertThat(after.get("generation")).isEqualTo(before.get("generation"));
    httpScript.publish(topic, 100, 200);
    assertNumbered(member.drain(), 100, 200);
  }

  @Test
  void aLoneBrokerIsNotReadyAndAResendAfterTheOutageIsStoredOnce() {
    HttpScript httpScript = new HttpScript(List.of(cluster.brokers().getFirst()));
    String topic = httpScript.topic("arrivals", 3);
    httpScript.publish(topic, 0, 50);
    var request = Map.of("producer", "feed", "sequence", 0, "records", numbered(50, 100));

    cluster.kill(1);
    cluster.kill(2);
    var read = httpScript.begin("GET " + topic + "/records", "");
    assertThat(httpScript.ask("POST " + topic + "/records", request).status()).isEqualTo(503);
    assertThat(read.join().problem()).startsWith("503").endsWith("refused");
    assertThat(httpScript.ask("GET /health/ready").status()).isEqualTo(503);
    httpScript.ask("GET /health/live").ok();

    cluster.restart(1);
    cluster.awaitServing();
    httpScript.ask("POST " + topic + "/records", request).ok();
    assertNumbered(httpScript.readAll(topic, "earliest"), 0, 100);
  }
}
