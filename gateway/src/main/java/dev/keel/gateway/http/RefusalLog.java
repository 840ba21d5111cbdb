package dev.keel.gateway.http;

import static dev.keel.runtime.access.AuditLog.printable;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import java.net.SocketAddress;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts and logs the requests that a listener fails, for callers that ignore their answers. The
 * broker's log limits the rate of each kind of line.
 */
public record RefusalLog(String protocol, Consumer<ErrorCode> counter) {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);

  /** A refusal may quote a name or a field, where a careless caller has put its access token. */
  private static final Pattern SECRET = Pattern.compile("(keel_\\d+_)[\\w-]{16,}");

  public void refused(String request, @Nullable SocketAddress caller, Failure failure) {
    counter.accept(failure.code());
    switch (failure.code()) {
      // The audit log has the first two, and the others are steps of every rebalance.
      case UNAUTHENTICATED, FORBIDDEN, STALE_TERM, STALE_GENERATION -> {}
      // Each code has a format of its own, so that a flood of one does not hide another.
      default ->
          LOG.info(
              "Answered {} from {} with " + failure.code() + ": {}",
              shown(request),
              BearerTokens.originOf(protocol, caller),
              shown(failure.message()));
    }
  }

  private static String shown(String text) {
    return SECRET.matcher(printable(text)).replaceAll("$1(hidden)");
  }
}
