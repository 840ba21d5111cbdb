package dev.keel.broker.access;

import dev.keel.protocol.access.Permission;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.access.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client's access token must have, for one request or notice. */
sealed interface Requirement {

  /** No token suffices. */
  record BrokersOnly() implements Requirement {}

  /** It is refused without a look at the token, since this broker cannot tell the topic. */
  record Unservable(Failure failure) implements Requirement {}

  record AllOf(List<Permission> permissions) implements Requirement {}

  record Either(Permission first, Permission second) implements Requirement {}

  /** An administrative act, which the audit log describes as {@code act}. */
  record Audited(Permission permission, String act) implements Requirement {}

  /** A stream whose segment or end no broker has signed. */
  record Forged() implements Requirement {}

  static Requirement of(Permission... permissions) {
    return new AllOf(List.of(permissions));
  }

  /** Null if the caller meets it. Refusals and administrative acts are logged. */
  default @Nullable Failure enforce(Principal caller) {
    if (caller.isRevoked()) {
      return caller.refuse(Principal.REVOKED.message());
    }
    return switch (this) {
      case BrokersOnly() -> caller.refuse("Only a broker may send that.");
      case Forged() ->
          caller.refuse("The segment's location has no valid signature: locate it again.");
      case Unservable(Failure failure) -> failure;
      case AllOf(List<Permission> permissions) -> firstRefusal(caller, permissions);
      case Either(Permission first, Permission second) ->
          caller.may(second) ? null : caller.refusalOf(first);
      case Audited(Permission permission, String act) -> {
        if (!caller.may(permission)) {
          yield caller.refuse(
              "The access token lacks the right " + permission + ", to " + act + ".");
        }
        caller.audit(act);
        yield null;
      }
    };
  }

  private static @Nullable Failure firstRefusal(Principal caller, List<Permission> permissions) {
    for (Permission permission : permissions) {
      if (!caller.may(permission)) {
        return caller.refusalOf(permission);
      }
    }
    return null;
  }
}
