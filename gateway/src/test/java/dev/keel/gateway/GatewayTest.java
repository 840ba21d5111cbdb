package dev.keel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.internal.InternalClient;
import dev.keel.gateway.http.RawHttpClient;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.access.Authenticator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the gateway says by itself: its client has no cluster to ask. */
class GatewayTest {
  private final Address address = RawHttpClient.freeAddress();
  private final InternalClient client = InternalClient.connect("127.0.0.1:1");
  private final AtomicBoolean inMinority = new AtomicBoolean();
  private volatile Optional<Failure> whyNotReady = Optional.empty();
  private final Gateway gateway =
      Gateway.start(
          address,
          null,
          client,
          Authenticator.disabled(),
          inMinority::get,
          () -> whyNotReady,
          code -> {});

  @AfterEach
  void stop() {
    gateway.close();
    client.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      PUT /v1/topics/t | {                                | not valid JSON: look at column 2
      PUT /v1/topics/t | {} {}                            | not valid JSON
      PUT /v1/topics/t | {"minRanges":1,"minRanges":2}    | not valid JSON
      PUT /v1/topics/t | []                               | must be a JSON object
      PUT /v1/topics/t | {"partitions":3}                 | 'partitions' is not known here: use minRanges,
      PUT /v1/topics/t | {"minRanges":"3"}                | 'minRanges' must be a whole number
      PUT /v1/topics/t | {"minRanges":1.5}                | 'minRanges' must be a whole number
      PUT /v1/topics/t | {"minRanges":4294967297}         | minRanges must be from 1 to
      PUT /v1/topics/t | {"segmentMs":9223372036854775808} | 'segmentMs' must be a whole number
      PUT /v1/topics/t?minRanges=2 | {}                   | 'minRanges' is not known here
      PUT /v1/topics/a%2Fb | {}                           | 'a/b' cannot name a topic
      PUT /v1/topics/a%zz | {}                            | The URL is malformed
      GET /v1/groups/.g | ``                              | '.g' cannot name a group
      GET /v1/topics/t/records?max=0 | ``                 | 'max' must be at least 1
      GET /v1/topics/t/records?waitMs=-1 | ``             | 'waitMs' must be a whole number
      GET /v1/topics/t/records?skipExpired=yes | ``       | 'skipExpired' must be true or false
      GET /v1/topics/t/records?from=2027-01-04 | ``       | like 2027-01-04T15:00:00Z
      GET /v1/search/topics?limit=0 | ``                  | Give a limit from 1 to 500
      GET /v1/search/groups?after=billing | ``            | 'after' must be the 'next' of an earlier page
      POST /v1/topics/t/split | {}                        | 'key' or 'keyBase64' must be given
      POST /v1/groups/g/members | {"topics":"t"}          | 'topics' must be an array
      POST /v1/groups/g/members | {"topics":[1]}          | 'topics[0]' must be text
      POST /v1/groups/g/members/1-0000000000000000/fetch | {"term":1} | 'generation' must be given
      POST /v1/groups/g/members/1-0000000000000000/commit | {"term":1,"generation":1} | 'cursor' must be given
      """)
  void aBadRequestIsToldWhatIsWrong(String call, String body, String complaint) throws IOException {
    RawHttpClient.Answer answer = ask(call, body);

    assertThat(answer.problem()).isEqualTo("400 BAD_REQUEST refused");
    assertThat(answer.body().path("detail").asText()).contains(complaint);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {}                                                       | 'records' must be given
      {"records":[]}                                           | 'records' must be an array that is not empty
      {"records":[{"key":"k","value":"v"},null]}               | 'records[1]' must be an object
      {"records":[{"key":"k","value":7}]}                      | 'records[0].value' must be text
      {"records":[{"key":"k","valueBase64":"!"}]}              | 'records[0].valueBase64' must be base64
      {"records":[{"key":"k","keyBase64":"","value":""}]}      | but not both
      {"records":[{"key":"\\ud800","value":""}]}               | 'records[0].key' must be valid Unicode
      {"records":[{"key":"","value":"","headers":{"a":1}}]}    | 'records[0].headers.a' must be text
      {"records":[{"key":"","value":""}],"producer":"p"}       | give both or neither
      {"records":[{"key":"","value":""}],"producer":"(orphans)-","sequence":0} | is kept for
      """)
  void aBadPublicationIsToldWhatIsWrong(String body, String complaint) throws IOException {
    aBadRequestIsToldWhatIsWrong("POST /v1/topics/t/records", body, complaint);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"absent.js", "ConsoleFiles.class", "..%2Fconsole%2Fmain.js", "../Gateway.class"})
  void theConsoleServesOnlyItsOwnFiles(String file) throws IOException {
    assertThat(ask("GET /console/" + file, "").problem()).isEqualTo("404 BAD_REQUEST refused");
  }

  @Test
  void theConsolesPathNeedsNoSlash() throws IOException {
    assertThat(ask("GET /console", "").headers()).containsEntry("location", "console/");
  }

  @Test
  void aBodyThatWouldMakeAHugeTreeIsTooLarge() throws IOException {
    String body = "{\"records\":[" + "{},".repeat(1_000_000) + "{}]}";

    assertThat(ask("POST /v1/topics/t/records", body).problem()).isEqualTo("413 TOO_LARGE refused");
  }

  @Test
  void withNoClusterItIsLiveButRefusesRecords() throws IOException {
    assertThat(ask("GET /health/live", "").status()).isEqualTo(200);
    assertThat(ask("GET /", "").body().path("calls").toString()).contains("PUT /v1/topics/{topic}");
    assertThat(
            ask("POST /v1/topics/t/records", "{\"records\":[{\"key\":\"k\",\"value\":\"v\"}]}")
                .problem())
        .isEqualTo("503 UNAVAILABLE refused");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST /v1/topics/t/records",
        "POST /v1/groups/g/members",
        "POST /v1/groups/g/members/m/heartbeat",
        "POST /v1/groups/g/members/m/commit"
      })
  void inAMinorityItSaysSoAtOnce(String call) throws IOException {
    inMinority.set(true);

    assertThat(ask(call, "").problem()).isEqualTo("503 MINORITY refused");
  }

  @Test
  void readinessIsTheBrokersOwnAnswerAndNeedsNoOtherBroker() throws IOException {
    assertThat(ask("GET /health/ready", "").status()).isEqualTo(200);

    whyNotReady = Optional.of(Failure.MINORITY);

    assertThat(ask("GET /health/ready", "").problem()).isEqualTo("503 MINORITY refused");
  }

  @Test
  void aBrokerIsLiveUnlessItIsStuck() throws IOException {
    whyNotReady = Optional.of(Failure.MINORITY);
    assertThat(ask("GET /health/live", "").status()).isEqualTo(200);

    whyNotReady = Optional.of(Failure.STUCK);
    assertThat(ask("GET /health/live", "").problem()).isEqualTo("503 UNAVAILABLE refused");
  }

  @Test
  void aPortIsRefusedWhileTakenAndFreeOnceClosed() throws IOException {
    assertThatThrownBy(
            () ->
                Gateway.start(
                    address,
                    null,
                    client,
                    Authenticator.disabled(),
                    inMinority::get,
                    () -> whyNotReady,
                    code -> {}))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageStartingWith("Cannot serve HTTP at " + address + ": ");

    try (RawHttpClient lingering = new RawHttpClient(address)) {
      lingering.ask("GET /health/live", "");
      gateway.close();
      Gateway.start(
              address,
              null,
              client,
              Authenticator.disabled(),
              inMinority::get,
              () -> whyNotReady,
              code -> {})
          .close();
    }
  }

  private RawHttpClient.Answer ask(String call, String body) throws IOException {
    try (RawHttpClient caller = new RawHttpClient(address)) {
      return caller.ask(call, body);
    }
  }
}
