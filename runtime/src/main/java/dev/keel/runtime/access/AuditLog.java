package dev.keel.runtime.access;

import dev.keel.protocol.result.Failure;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs administrative acts and refusals, with who asked. No line holds a secret. */
public final class AuditLog {
  /** The logger's name. */
  public static final String NAME = "dev.keel.audit";

  /** The format of an act's line, whose first argument is the token's name. */
  public static final String ACT = "Token '{}' from {} asked to {}.";

  private static final Logger LOG = LoggerFactory.getLogger(NAME);
  private static final int MAX_CHARS = 2000;
  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

  private AuditLog() {}

  static void act(String token, String origin, String act) {
    LOG.info(ACT, token, origin, printable(act));
  }

  static void refused(String token, String origin, Failure failure) {
    LOG.warn("Refused token '{}' from {}: {}", token, origin, printable(failure.message()));
  }

  public static void unauthenticated(String origin, Failure failure) {
    LOG.warn("Refused a caller from {}: {}", origin, failure.message());
  }

  /** A caller may have chosen part of the text, and must not be able to forge a line. */
  public static String printable(String text) {
    return UNPRINTABLE
        .matcher(text.substring(0, Math.min(text.length(), MAX_CHARS)))
        .replaceAll("?");
  }
}
