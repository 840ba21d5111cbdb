package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.AccessToken;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.wire.ClusterRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Creates, lists and revokes access tokens, at the root group's leader. */
public final class AccessTokenAdmin {
  private final ClientSession session;
  private final RandomGenerator random;

  /** {@code random} must be cryptographically strong. */
  public AccessTokenAdmin(ClientSession session, RandomGenerator random) {
    this.session = session;
    this.random = random;
  }

  /** Gives the token's secret. It is drawn here, and the request carries only its hash. */
  public CompletableFuture<String> create(
      String name, List<AccessRule> rules, long bytesPerSecond) {
    return create(new AccessPolicy(name, rules, bytesPerSecond));
  }

  public CompletableFuture<String> create(AccessPolicy policy) {
    AccessSecret unnumbered = AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, random);
    return askRoot(new ClusterRequest.ListAccessTokens(Long.MAX_VALUE))
        .thenCompose(
            latest ->
                askRoot(
                    new ClusterRequest.CreateAccessToken(
                        policy, unnumbered.hash(), latest.created())))
        .thenApply(token -> new AccessSecret(token.id(), unnumbered.key()).reveal());
  }

  /** Those that are not revoked, oldest first. */
  public CompletableFuture<List<AccessToken>> list() {
    return listAfter(AccessList.EMPTY);
  }

  /** Succeeds once most brokers have the revocation. Gossip then takes it to the others. */
  public CompletableFuture<Done> revoke(String name) {
    return list()
        .thenCompose(
            tokens -> {
              AccessToken named =
                  tokens.stream()
                      .filter(token -> token.policy().name().equals(name))
                      .findFirst()
                      .orElseThrow(
                          () ->
                              KeelException.refused(
                                  ErrorCode.CONFLICT,
                                  "There is no token '"
                                      + name
                                      + "': it may have been revoked already."));
              return askRoot(new ClusterRequest.RevokeAccessToken(named.id(), name));
            });
  }

  private CompletableFuture<List<AccessToken>> listAfter(AccessList soFar) {
    return askRoot(new ClusterRequest.ListAccessTokens(soFar.created()))
        .thenCompose(
            page ->
                page.tokens().isEmpty()
                    ? CompletableFuture.completedFuture(soFar.merge(page).tokens())
                    : listAfter(soFar.merge(page)));
  }

  /** The view is for the router, since the root may have moved since the last one. */
  private <R> CompletableFuture<R> askRoot(ClusterRequest<R> request) {
    return session.submit(
        done ->
            session.freshView(
                done.delegateFailure(
                    view ->
                        session
                            .router()
                            .call(VnodeId.ROOT, request, ClientSession.REQUEST_TIMEOUT, done))));
  }
}
