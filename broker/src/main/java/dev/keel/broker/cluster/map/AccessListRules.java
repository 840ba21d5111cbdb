package dev.keel.broker.cluster.map;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.access.AccessToken;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;

/** The preconditions of the root group's changes to its list of access tokens. */
final class AccessListRules {
  /** Every broker holds the whole list in memory, and rewrites its file at each change. */
  static final int MAX_RULES = 50_000;

  private AccessListRules() {}

  static Result<AccessList> create(AccessList list, ClusterRequest.CreateAccessToken request) {
    String name = request.policy().name();
    if (list.findByHash(request.hash()).isPresent()) {
      return Result.ok(list);
    }
    if (list.hasRevokedAbove(request.created())) {
      return Result.refused(
          ErrorCode.CONFLICT, "A new token has been revoked meanwhile: try again.");
    }
    int rules = request.policy().rules().size();
    for (AccessToken token : list.tokens()) {
      if (token.policy().name().equals(name)) {
        return Result.refused(
            ErrorCode.CONFLICT,
            "There is a token '" + name + "' already: revoke it, or choose another name.");
      }
      rules += token.policy().rules().size();
    }
    return rules <= MAX_RULES
        ? Result.ok(list.withToken(request.hash(), request.policy()))
        : Result.refused(
            ErrorCode.TOO_LARGE,
            "All tokens together may have " + MAX_RULES + " rights: revoke some, or use prefixes.");
  }

  /** The name must fit the id, since the audit log gives the name. */
  static Result<AccessList> revoke(AccessList list, ClusterRequest.RevokeAccessToken request) {
    if (list.isRevoked(request.id())) {
      return Result.ok(list);
    }
    return list.tokens().stream()
            .anyMatch(
                token -> token.id() == request.id() && token.policy().name().equals(request.name()))
        ? Result.ok(list.withRevoked(request.id()))
        : Result.refused(
            ErrorCode.CONFLICT, "There is no token '" + request.name() + "' with that id.");
  }
}
