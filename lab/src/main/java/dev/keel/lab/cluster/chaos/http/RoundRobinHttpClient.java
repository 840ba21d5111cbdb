package dev.keel.lab.cluster.chaos.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.result.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Sends each request, once, to the next of some brokers. A failure is a {@link KeelException}. */
public final class RoundRobinHttpClient {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final HttpClient client;
  private final String scheme;
  private final List<Address> brokers;
  private final AtomicLong turn = new AtomicLong();

  /** A broker serves HTTP on the port after that of its address. */
  public RoundRobinHttpClient(HttpClient client, String scheme, List<Address> brokers) {
    this.scheme = scheme;
    this.client = client;
    this.brokers = brokers;
  }

  CompletableFuture<JsonNode> call(String method, String path, Map<String, ?> body) {
    Address broker = brokers.get(Math.floorMod(turn.getAndIncrement(), brokers.size()));
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(scheme + "://" + new Address(broker.host(), broker.port() + 1) + path))
            .method(method, HttpRequest.BodyPublishers.ofString(JSON.valueToTree(body).toString()))
            .timeout(TIMEOUT)
            .build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
        // The request's own limit ends with the answer's head, and a broker may stop in its body.
        .orTimeout(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .handle(
            (response, thrown) -> {
              if (thrown != null) {
                throw unanswered(thrown).toException();
              }
              return answerIn(response);
            });
  }

  private static Failure unanswered(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    boolean unsent =
        cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
    return new Failure(
        ErrorCode.UNAVAILABLE, unsent ? Outcome.REFUSED : Outcome.UNKNOWN, "" + cause, null);
  }

  private static JsonNode answerIn(HttpResponse<byte[]> response) {
    JsonNode body;
    try {
      body = JSON.readTree(response.body());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (response.statusCode() == 200) {
      return body;
    }
    throw new Failure(
            ErrorCode.valueOf(body.required("code").asText()),
            Outcome.valueOf(body.required("outcome").asText().toUpperCase(Locale.ROOT)),
            body.required("detail").asText(),
            null)
        .toException();
  }
}
