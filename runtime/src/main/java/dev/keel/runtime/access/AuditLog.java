package dev.keel.runtime.access;

import dev.keel.protocol.result.Failure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs administrative acts and refusals, with who asked. No line holds a secret. */
public final class AuditLog {
  /** The logger's name. */
  public static final String NAME = "dev.keel.audit";

  /** The format of an act's line. Only a caller with a right to administer can cause one. */
  public static final String ACT = "Token '{}' from {} asked to {}.";

  private static final Logger LOG = LoggerFactory.getLogger(NAME);
  private static final int MAX_CHARS = 2000;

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
  private static String printable(String text) {
    return text.substring(0, Math.min(text.length(), MAX_CHARS)).replaceAll("[^ -~]", "?");
  }
}
