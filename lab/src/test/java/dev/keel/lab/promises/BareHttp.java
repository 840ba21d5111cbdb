package dev.keel.lab.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.result.Result;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;

/** An HTTP request that is known to be in the broker's socket once it has been made. */
final class BareHttp {
  private BareHttp() {}

  static CompletableFuture<Result<Done>> post(String address, String path, String json) {
    String request =
        "POST %s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(path, address, json.length(), json);
    int colon = address.lastIndexOf(':');
    try {
      Socket socket =
          new Socket(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return CompletableFuture.supplyAsync(() -> answerOn(socket), Thread::startVirtualThread);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Result<Done> answerOn(Socket socket) {
    try (socket) {
      String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
      if (response.startsWith("HTTP/1.1 200")) {
        return Result.ok(Done.DONE);
      }
      JsonNode problem = new ObjectMapper().readTree(response.substring(response.indexOf('{')));
      return Result.failed(
          new Failure(
              ErrorCode.valueOf(problem.path("code").asText()),
              problem.path("outcome").asText().equals("refused")
                  ? Outcome.REFUSED
                  : Outcome.UNKNOWN,
              problem.path("detail").asText(),
              null));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
