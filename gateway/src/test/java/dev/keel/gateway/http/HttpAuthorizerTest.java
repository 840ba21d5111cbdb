package dev.keel.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.access.Authenticator;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpAuthorizerTest {
  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Address address = RawHttpClient.freeAddress();
  private final AccessSecret secret = AccessSecret.generate(1, new SecureRandom());
  private final AccessList tokens =
      AccessList.EMPTY.withToken(
          secret.hash(),
          new AccessPolicy(
              "reader", List.of(AccessRule.topics(Right.CONSUME, "t")), AccessPolicy.NO_QUOTA));
  private final AccessSecret bootstrap =
      AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, new SecureRandom());
  private final Authenticator withTokens = new Authenticator(bootstrap);
  private final CompletableFuture<Done> pollBegun = new CompletableFuture<>();
  private final CompletableFuture<Done> pollCleanedUp = new CompletableFuture<>();
  private HttpLimits limits = HttpLimits.DEFAULT;

  @AfterEach
  void stop() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      200 | POST | Host: 127.0.0.1:1
      200 | POST | Host: [::1]:1
      200 | POST | Host: LocalHost:1; Origin: http://localhost:1
      200 | POST | Host: localhost:1; Origin: https://proxy.example; Sec-Fetch-Site: same-origin
      200 | GET  | Host: localhost:1; Sec-Fetch-Site: none; Sec-Fetch-Dest: document
      200 | GET  | Host: localhost:1; Sec-Fetch-Site: cross-site; Sec-Fetch-Dest: document
      403 | POST | Host: localhost:1; Sec-Fetch-Site: cross-site; Sec-Fetch-Dest: document
      403 | GET  | Host: localhost:1; Sec-Fetch-Site: cross-site; Sec-Fetch-Dest: image
      403 | POST | Host: localhost:1; Sec-Fetch-Site: same-site
      403 | POST | Host: localhost:1; Origin: http://evil.example
      403 | POST | Host: localhost:1; Origin: http://localhost:2
      403 | POST | Host: localhost:1; Origin: null
      403 | GET  | Host: evil.example:1
      403 | GET  | Host: localhost.evil.example:1
      403 | GET  | Host: 127.0.0.1.evil.example
      403 | POST | Host: evil.example:1; Origin: http://evil.example:1; Sec-Fetch-Site: same-origin
      """)
  void withoutTokensOnlyProgramsAndItsOwnPagesMayCall(int status, String method, String headers)
      throws IOException {
    RawHttpClient caller = serve(Authenticator.disabled());

    assertThat(caller.send(head(method + " /t", headers)).answer().status()).isEqualTo(status);
  }

  @Test
  void withTokensItAnswersToAnyHostName() throws IOException {
    String headers = "Host: keel.example; Authorization: bearer " + secret.reveal();

    assertThat(serve(withTokens).send(head("GET /t", headers)).answer().status()).isEqualTo(200);
  }

  @Test
  void aCallerWithoutATokenIsRefusedBeforeItSendsItsBody() throws IOException {
    RawHttpClient.Answer answer =
        serve(withTokens).send(head("POST /t", "Content-Length: 1000")).answer();

    assertThat(answer.problem()).isEqualTo("401 UNAUTHENTICATED refused");
    assertThat(answer.headers().get("www-authenticate")).startsWith("Bearer");
  }

  @Test
  void aTokenCountsForOneRequestAndOnlyInItsHeader() throws IOException {
    RawHttpClient caller = serve(withTokens);
    caller.send(head("GET /t", "Authorization: Bearer " + secret.reveal())).answer();

    assertThat(caller.ask("GET /t?access_token=" + secret.reveal(), "").status()).isEqualTo(401);
  }

  @Test
  void aConnectionThatIsRefusedForWantOfATokenIsClosed() throws IOException {
    RawHttpClient stranger = serve(withTokens);

    assertThat(stranger.ask("GET /t", "").headers()).containsEntry("connection", "close");
    assertThat(stranger.isHungUpOn()).isTrue();
  }

  /** Even a call that does not exist is an answer, and needs no token. */
  @ParameterizedTest(name = "with a token of their own: {0}")
  @ValueSource(booleans = {false, true})
  void othersBehindTheSameAddressCannotKeepATokenOut(boolean withToken) throws IOException {
    limits = new HttpLimits(8, 1000, 1000, limits.grace(), limits.transfer(), limits.idle());
    serve(withTokens).close();
    List<RawHttpClient> flood = new ArrayList<>();
    for (int i = 0; i < limits.connections(); i++) {
      flood.add(new RawHttpClient(address));
      String headers = withToken ? "Authorization: Bearer " + bootstrap.reveal() : "Host: keel";
      flood.getLast().send(head("GET /no/such/call", headers)).answer();
    }

    RawHttpClient caller =
        new RawHttpClient(address).send(head("GET /t", "Authorization: Bearer " + secret.reveal()));

    assertThat(caller.answer().status()).isEqualTo(200);
    for (RawHttpClient each : flood) {
      each.close();
    }
  }

  @Test
  void aMinorityStillTellsAScraperThatItIsOne() throws IOException {
    RawHttpClient caller = serve(withTokens);
    withTokens.doubtTokensWhen(() -> Authenticator.IN_MINORITY);
    String token = "Authorization: Bearer " + secret.reveal();

    assertThat(caller.send(head("GET /t", token)).answer().status()).isEqualTo(503);
    assertThat(caller.send(head("GET /t/metrics", token)).answer().body().asText())
        .isEqualTo("minority");
    assertThat(caller.ask("GET /t/metrics", "").status()).isEqualTo(401);
  }

  @Test
  void aBrokerThatWaitsForAbsentOnesStillTellsAScraperSo() throws IOException {
    RawHttpClient caller = serve(withTokens);
    String token = "Authorization: Bearer " + secret.reveal();

    withTokens.doubtTokensWhen(() -> Authenticator.TOO_FEW_DISKS);
    assertThat(caller.send(head("GET /t/metrics", token)).answer().body().asText())
        .isEqualTo("waiting");
    withTokens.doubtTokensWhen(() -> Authenticator.OUT_OF_TOUCH);
    assertThat(caller.send(head("GET /t/metrics", token)).answer().status()).isEqualTo(503);
  }

  @Test
  void revokingATokenEndsItsLongPoll() throws IOException {
    RawHttpClient caller =
        serve(withTokens).send(head("GET /t/poll", "Authorization: Bearer " + secret.reveal()));
    pollBegun.join();

    withTokens.update(tokens.withRevoked(1));

    assertThat(caller.answer().problem()).isEqualTo("401 UNAUTHENTICATED refused");
    assertThat(pollCleanedUp).isDone();
  }

  private static String head(String call, String headers) {
    String host = headers.contains("Host:") ? "" : "Host: localhost\r\n";
    return call + " HTTP/1.1\r\n" + host + headers.replace("; ", "\r\n") + "\r\n\r\n";
  }

  private RawHttpClient serve(Authenticator authenticator) throws IOException {
    withTokens.update(tokens);
    RouteAccess access = RouteAccess.topic(Right.CONSUME);
    List<HttpRoute> routes =
        List.of(
            new HttpRoute(
                "GET",
                "/{topic}/metrics",
                access.answeringInDoubt(
                    Map.of(
                        Authenticator.IN_MINORITY,
                            new RawBody("application/json", Bytes.utf8("\"minority\"")),
                        Authenticator.TOO_FEW_DISKS,
                            new RawBody("application/json", Bytes.utf8("\"waiting\"")))),
                request -> PendingResponse.reading(completedFuture("all"))),
            new HttpRoute(
                "GET", "/{topic}", access, request -> PendingResponse.reading(completedFuture(""))),
            new HttpRoute(
                "POST",
                "/{topic}",
                access,
                request -> PendingResponse.changing(completedFuture(""))),
            new HttpRoute(
                "GET",
                "/{topic}/poll",
                access,
                request -> {
                  pollBegun.complete(Done.DONE);
                  return PendingResponse.waiting(
                      new CompletableFuture<>(),
                      Duration.ofHours(1),
                      () -> pollCleanedUp.complete(Done.DONE));
                }));
    new HttpServer(routes, limits, authenticator, code -> {}).listen(thread, thread, address, null);
    return new RawHttpClient(address);
  }
}
