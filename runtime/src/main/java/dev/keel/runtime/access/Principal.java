package dev.keel.runtime.access;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.NamePattern;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.ResourceType;
import dev.keel.protocol.result.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An authenticated caller. From the moment that its token is revoked, it may do nothing. */
public final class Principal {
  public static final Failure REVOKED =
      Failure.refused(ErrorCode.UNAUTHENTICATED, "The access token has been revoked.");

  private final TokenState state;
  private final String origin;
  private final boolean audited;

  Principal(TokenState state, String origin, boolean audited) {
    this.state = state;
    this.origin = origin;
    this.audited = audited;
  }

  /** The name of its token. */
  public String name() {
    return state.name();
  }

  /**
   * Whose producer identities it uses. Null where there are no tokens, and for the gateways, which
   * apply their own callers'.
   */
  public @Nullable String owner() {
    return state.owner();
  }

  TokenState state() {
    return state;
  }

  /** False for the bootstrap token, and for the gateways' own. */
  public boolean isRevocable() {
    return state.isRevocable();
  }

  public boolean isRevoked() {
    return state.isRevoked();
  }

  public boolean may(Permission permission) {
    for (AccessRule rule : state.rules()) {
      if (rule.allows(permission)) {
        return !isRevoked();
      }
    }
    return false;
  }

  /** Throws the {@link #refusalOf refusal}, if there is one. */
  public void require(Permission permission) {
    Failure refusal = refusalOf(permission);
    if (refusal != null) {
      throw refusal.toException();
    }
  }

  /** Null if the caller has the permission. A refusal is logged. */
  public @Nullable Failure refusalOf(Permission permission) {
    return may(permission) ? null : refuse("The access token lacks the right " + permission + ".");
  }

  /** Logs a refusal, and gives its failure. */
  public Failure refuse(String reason) {
    Failure failure = isRevoked() ? REVOKED : Failure.refused(ErrorCode.FORBIDDEN, reason);
    AuditLog.refused(name(), origin, failure);
    return failure;
  }

  /** Logs an administrative act that was allowed, such as "delete topic 'arrivals'". */
  public void audit(String act) {
    if (audited) {
      AuditLog.act(name(), origin, act);
    }
  }

  /** The names of the topics, or of the groups, that it may describe. */
  public List<NamePattern> visible(ResourceType type) {
    return state.rules().stream()
        .filter(rule -> rule.appliesTo(type) && !isRevoked())
        .map(AccessRule::names)
        .distinct()
        .toList();
  }

  /**
   * Runs {@code listener} once when the token is revoked, on any thread, or now if it has been. The
   * listener must neither block nor throw.
   *
   * @return removes the listener
   */
  public Runnable whenRevoked(Runnable listener) {
    return state.whenRevoked(listener);
  }

  public ByteQuota produceQuota() {
    return state.produceQuota();
  }

  public ByteQuota consumeQuota() {
    return state.consumeQuota();
  }
}
