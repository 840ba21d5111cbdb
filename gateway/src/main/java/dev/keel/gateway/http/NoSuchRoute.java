package dev.keel.gateway.http;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The path is unknown, or takes only other methods. */
public final class NoSuchRoute extends RuntimeException {
  private final List<String> allowed;

  public NoSuchRoute(List<String> allowed) {
    this.allowed = allowed;
  }

  HttpProblem problem() {
    if (allowed.isEmpty()) {
      return refusal(
          HttpResponseStatus.NOT_FOUND, "There is no such call: GET / lists them all.", null);
    }
    return refusal(
        HttpResponseStatus.METHOD_NOT_ALLOWED,
        "This path takes only " + String.join(" or ", allowed) + ".",
        String.join(", ", allowed));
  }

  private static HttpProblem refusal(
      HttpResponseStatus status, String detail, @Nullable String allow) {
    return new HttpProblem(status, Failure.refused(ErrorCode.BAD_REQUEST, detail), allow);
  }
}
