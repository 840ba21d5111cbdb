package dev.keel.gateway.http;

import static dev.keel.gateway.http.RawHttpClient.request;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.access.Authenticator;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpServerTest {
  private static final Duration NEVER = Duration.ofHours(1);
  private static final Duration SOON = Duration.ofMillis(50);
  private static final int BODY_BYTES = 100_000;
  private static final HttpLimits PATIENT =
      new HttpLimits(100, BODY_BYTES, BODY_BYTES, NEVER, NEVER, NEVER);
  private static final String LARGE = "x".repeat(BODY_BYTES);

  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Address address = RawHttpClient.freeAddress();
  private final CompletableFuture<String> slowAnswer = new CompletableFuture<>();
  private final CompletableFuture<Done> slowBegun = new CompletableFuture<>();
  private final CompletableFuture<Done> slowCleanedUp = new CompletableFuture<>();

  private final List<ErrorCode> failures = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    RawHttpClient caller = serve(PATIENT);
    caller.send(
        request("POST /slow", "") + request("GET /nowhere", "") + request("POST /echo/a%20b", "c"));
    slowBegun.join();
    slowAnswer.complete("first");

    assertThat(caller.answer().body().asText()).isEqualTo("first");
    assertThat(caller.answer().problem()).isEqualTo("404 BAD_REQUEST refused");
    assertThat(caller.answer().body().asText()).isEqualTo("a b:c");
  }

  @Test
  void aLongPipelineOfRefusalsIsAnsweredInFull() throws IOException {
    RawHttpClient caller = serve(PATIENT).send(request("GET /x", "").repeat(1000));

    for (int i = 0; i < 1000; i++) {
      assertThat(caller.answer().status()).isEqualTo(404);
    }
  }

  @Test
  void aRequestMayHaveAHundredHeadersOrTrailers() throws IOException {
    String line = "GET /large HTTP/1.1\r\nHost: localhost\r\n";
    RawHttpClient caller = serve(PATIENT);
    for (int i = 0; i < 2; i++) {
      assertThat(caller.send(line + "a:\r\n".repeat(99) + "\r\n").answer().status()).isEqualTo(200);
    }

    caller.send(line + "a:\r\n".repeat(100) + "\r\n");
    RawHttpClient trailing =
        new RawHttpClient(address)
            .send(
                "POST /echo/a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n"
                    + "a:\r\n".repeat(101)
                    + "\r\n");

    assertThat(caller.answer().problem()).isEqualTo("431 TOO_LARGE refused");
    assertThat(trailing.answer().problem()).isEqualTo("431 TOO_LARGE refused");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | GET /large HTTP/1.0
          400 | GET /large HTTP/1.1
          400 | GET /large HTTP/1.1; Host: localhost; Host: localhost
          400 | GET /large HTTP/1.1; Host: local host
          200 | GET http://localhost:1/large HTTP/1.1; Host: other.example
          403 | GET http://other.example/large HTTP/1.1; Host: localhost
          505 | PRI * HTTP/2.0
          501 | FETCH /large HTTP/1.1; Host: localhost
          404 | POST / HTTP/1.1; Host: localhost; Accept: text/html,application/xhtml+xml
          400 | POST /echo/a HTTP/1.1; Host: localhost; Transfer-Encoding: gzip
          400 | POST /echo/a HTTP/1.1; Host: localhost; Transfer-Encoding: chunked, gzip
          501 | POST /echo/a HTTP/1.1; Host: localhost; Transfer-Encoding: gzip, chunked
          400 | POST /echo/a HTTP/1.1; Host: localhost; Transfer-Encoding: chunked; Content-Length: 0
          400 | POST /echo/a HTTP/1.0; Transfer-Encoding: chunked
          415 | POST /echo/a HTTP/1.1; Host: localhost; Content-Encoding: gzip
          200 | POST /echo/a HTTP/1.1; Host: localhost; Content-Encoding: UTF-8
          400 | POST /echo/a HTTP/1.1; Host: localhost; Content-Range: bytes 0-1/9
          412 | POST /echo/a HTTP/1.1; Host: localhost; If-Match: "a"
          501 | POST /echo/a HTTP/1.1; Host: localhost; If-None-Match: *
          200 | GET /large HTTP/1.1; Host: localhost; If-None-Match: "a"
          """)
  void aHeadGetsTheStatusThatTheRfcsAskForAndARefusalIsCounted(int status, String head)
      throws IOException {
    RawHttpClient.Answer answer =
        serve(PATIENT).send(head.replace("; ", "\r\n") + "\r\n\r\n").answer();

    assertThat(answer.status()).isEqualTo(status);
    assertThat(answer.headers().get("date")).matches("\\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT");
    assertThat(failures).hasSize(status == 200 ? 0 : 1);
  }

  @Test
  void aUrlThatIsTooLongHasItsOwnStatus() throws IOException {
    assertThat(serve(PATIENT).ask("GET /" + LARGE + LARGE, "").problem())
        .isEqualTo("414 TOO_LARGE refused");
  }

  @Test
  void headIsAllowedWhereGetIs() throws IOException {
    assertThat(serve(PATIENT).ask("PUT /large", "").headers()).containsEntry("allow", "GET, HEAD");
  }

  @Test
  void aWrongMethodIsToldTheRightOnes() throws IOException {
    RawHttpClient.Answer answer = serve(PATIENT).ask("PUT /slow", "");

    assertThat(answer.problem()).isEqualTo("405 BAD_REQUEST refused");
    assertThat(answer.headers())
        .containsEntry("allow", "POST")
        .containsEntry("content-type", "application/problem+json");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nonsense\r\n\r\n",
        "POST /echo/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: many\r\n\r\n",
        "POST /echo/a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"
      })
  void malformedHttpEndsOnlyItsOwnConnection(String text) throws IOException {
    RawHttpClient bystander = serve(PATIENT);
    RawHttpClient caller = new RawHttpClient(address).send(text);

    assertThat(caller.answer().problem()).isEqualTo("400 BAD_REQUEST refused");
    assertThat(caller.isHungUpOn()).isTrue();
    assertThat(bystander.ask("POST /echo/a", "").status()).isEqualTo(200);
  }

  @Test
  void aBodyTooLargeIsRefusedWhetherDeclaredOrChunked() throws IOException {
    String chunk = Integer.toHexString(BODY_BYTES) + "\r\n" + LARGE + "\r\n";
    RawHttpClient declared = serve(PATIENT).send(request("POST /echo/a", LARGE.repeat(100)));
    RawHttpClient chunked =
        new RawHttpClient(address)
            .send(
                "POST /echo/a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
                    + chunk
                    + chunk);

    assertThat(declared.answer().problem()).isEqualTo("413 TOO_LARGE refused");
    assertThat(chunked.answer().problem()).isEqualTo("413 TOO_LARGE refused");
    assertThat(new RawHttpClient(address).ask("POST /echo/a", LARGE).status()).isEqualTo(200);
  }

  @Test
  void expect100ContinueIsAnswered() throws IOException {
    RawHttpClient caller =
        serve(PATIENT)
            .send(
                "POST /echo/a HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n");

    assertThat(caller.answer().status()).isEqualTo(100);
    assertThat(caller.send("b").answer().body().asText()).isEqualTo("a:b");
  }

  @Test
  void largeRequestsAndResponsesShareOneMemoryBudgetAndStarveNoSmallOne() throws IOException {
    RawHttpClient hog = serve(PATIENT).send(request("POST /slow", LARGE));
    slowBegun.join();

    assertThat(new RawHttpClient(address).ask("POST /echo/a", LARGE).problem())
        .isEqualTo("429 OVERLOADED refused");
    assertThat(new RawHttpClient(address).ask("GET /large", "").problem())
        .isEqualTo("429 OVERLOADED refused");
    assertThat(new RawHttpClient(address).ask("POST /echo/a", "small").status()).isEqualTo(200);

    hog.close();
    slowCleanedUp.join();
    assertThat(new RawHttpClient(address).ask("GET /large", "").status()).isEqualTo(200);
  }

  @Test
  void aLateReadIsRefusedAndALateChangeIsUnknown() throws IOException {
    RawHttpClient caller = serve(new HttpLimits(100, BODY_BYTES, BODY_BYTES, SOON, NEVER, NEVER));

    assertThat(caller.ask("POST /slow", "").problem()).isEqualTo("503 UNAVAILABLE refused");
    assertThat(slowCleanedUp).isDone();
    slowAnswer.complete("too late to be sent");
    assertThat(caller.ask("POST /stuck", "").problem()).isEqualTo("503 UNAVAILABLE unknown");
  }

  @Test
  void codesMeantForLibrariesAreShownAsUnavailable() throws IOException {
    assertThat(serve(PATIENT).ask("POST /moved", "").problem())
        .isEqualTo("503 UNAVAILABLE unknown");
  }

  @Test
  void aRequestThatNeverEndsHasItsConnectionClosed() throws IOException {
    RawHttpClient caller = serve(new HttpLimits(100, BODY_BYTES, BODY_BYTES, NEVER, SOON, NEVER));

    assertThat(
            caller
                .send("POST /echo/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\nb")
                .isHungUpOn())
        .isTrue();
  }

  @Test
  void connectionsBeyondTheLimitAreTurnedAway() throws IOException {
    RawHttpClient first = serve(new HttpLimits(1, BODY_BYTES, BODY_BYTES, NEVER, NEVER, NEVER));

    first.ask("POST /echo/a", "");
    var second = new RawHttpClient(address);
    second.send("GET /echo/a HTTP/1.1\r\nHost: localhost\r\n\r\n");

    assertThat(second.isHungUpOn()).isTrue();
    assertThat(first.ask("POST /echo/a", "").status()).isEqualTo(200);
  }

  @Test
  void workThatNobodyWaitsForAnyMoreIsBounded() throws IOException {
    RawHttpClient caller = serve(new HttpLimits(1, BODY_BYTES, BODY_BYTES, SOON, NEVER, NEVER));
    caller.ask("POST /stuck", "");
    caller.ask("POST /slow", "");

    assertThat(caller.ask("POST /echo/a", "").problem()).isEqualTo("429 OVERLOADED refused");
    slowAnswer.complete("at last");
    assertThat(caller.ask("POST /echo/a", "").status()).isEqualTo(200);
  }

  private RawHttpClient serve(HttpLimits limits) throws IOException {
    var moved = Failure.unknown(ErrorCode.MOVED, "It has moved.").toException();
    List<HttpRoute> routes =
        List.of(
            new HttpRoute(
                "POST",
                "/echo/{word}",
                RouteAccess.PUBLIC,
                request ->
                    PendingResponse.changing(
                        completedFuture(request.name("word") + ":" + request.body().toUtf8()))),
            new HttpRoute(
                "GET",
                "/large",
                RouteAccess.PUBLIC,
                request -> PendingResponse.reading(completedFuture(LARGE))),
            new HttpRoute(
                "POST",
                "/moved",
                RouteAccess.PUBLIC,
                request -> PendingResponse.changing(failedFuture(moved))),
            new HttpRoute(
                "POST",
                "/stuck",
                RouteAccess.PUBLIC,
                request -> PendingResponse.changing(new CompletableFuture<>())),
            new HttpRoute(
                "POST",
                "/slow",
                RouteAccess.PUBLIC,
                request -> {
                  slowBegun.complete(Done.DONE);
                  return PendingResponse.waiting(
                      slowAnswer, Duration.ZERO, () -> slowCleanedUp.complete(Done.DONE));
                }));
    new HttpServer(routes, limits, Authenticator.disabled(), failures::add)
        .listen(thread, thread, address, null);
    return new RawHttpClient(address);
  }
}
