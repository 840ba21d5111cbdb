package dev.keel.runtime.access;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.AccessToken;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the secret that a caller presents into a {@link Principal}. A broker's process has one. */
public final class Authenticator {
  private static final Failure NO_TOKEN =
      Failure.refused(
          ErrorCode.UNAUTHENTICATED,
          "The cluster needs an access token: get one from 'keel token create', and give it to the client.");
  private static final Failure WRONG_TOKEN =
      Failure.refused(ErrorCode.UNAUTHENTICATED, "The access token is not one of this cluster's.");

  /** Transient, so that a client can use a token at once, while gossip still spreads it. */
  public static final Failure NOT_KNOWN_YET =
      Failure.refused(
          ErrorCode.UNAVAILABLE,
          "The broker has not heard of that access token yet: if this lasts, the token is of another cluster.");

  /** The broker cannot tell a good token from one that was revoked beyond a partition. */
  public static final Failure IN_MINORITY =
      Failure.refused(
          ErrorCode.MINORITY,
          "The broker can reach fewer than half of the cluster's brokers, and so may have missed a revocation: try the others, or use the bootstrap token.");

  public static final Failure TOO_FEW_DISKS =
      Failure.refused(
          ErrorCode.UNAVAILABLE,
          "Too many brokers are down or may have lost writes, so a revocation may have been forgotten: start the others, or use the bootstrap token.");

  public static final Failure OUT_OF_TOUCH =
      Failure.refused(
          ErrorCode.UNAVAILABLE,
          "The broker is out of touch with its cluster, and may not know that a token is revoked.");

  public static final Failure SUSPENDED =
      Failure.refused(
          ErrorCode.UNAVAILABLE,
          "The access token may have been revoked: the broker has heard so, and cannot confirm it until the root answers.");

  static final Failure OTHER_GATEWAY =
      Failure.refused(
          ErrorCode.UNAVAILABLE,
          "Two brokers have different bootstrap tokens: give every broker the same file.");

  /** No issued token reaches it. */
  private static final long GATEWAY_ID = 999_999_999_999_999_999L;

  private static final List<AccessRule> ALL_RIGHTS =
      List.of(
          AccessRule.topics(Right.PRODUCE, "*"),
          AccessRule.topics(Right.CONSUME, "*"),
          AccessRule.groups(Right.CONSUME, "*"),
          AccessRule.cluster(Right.ADMIN));
  private static final String BOOTSTRAP = "(bootstrap)";
  private static final String GATEWAY = "(gateway)";
  private static final String PEER = "(peer)";

  /** {@code byId} also has the tokens of an earlier list that this one has not reached yet. */
  private record Known(AccessList list, Map<Long, TokenState> byId) {}

  private final List<AccessSecret> bootstrap;
  private final List<TokenState> operators;
  private final List<TokenState> gateways;
  private final List<TokenState> peers;
  private final Principal anyone = new Principal(unrestricted("(anyone)", Bytes.EMPTY), "", false);
  private volatile Supplier<@Nullable Failure> doubt = () -> null;
  private volatile Known known = new Known(AccessList.EMPTY, Map.of());
  private volatile BitSet suspended = new BitSet();

  /**
   * @param bootstrap the bootstrap tokens, or none to admit everyone. The broker accepts them all
   *     and uses the first, so that a rolling restart can replace one
   */
  public Authenticator(List<AccessSecret> bootstrap) {
    this.bootstrap = List.copyOf(bootstrap);
    this.operators =
        bootstrap.stream().map(secret -> unrestricted(BOOTSTRAP, secret.hash())).toList();
    this.gateways =
        derive(GATEWAY).stream().map(secret -> unrestricted(GATEWAY, secret.hash())).toList();
    this.peers = derive(PEER).stream().map(secret -> unrestricted(PEER, secret.hash())).toList();
  }

  public Authenticator(AccessSecret bootstrap) {
    this(List.of(bootstrap));
  }

  public static Authenticator disabled() {
    return new Authenticator(List.of());
  }

  public boolean isEnabled() {
    return !bootstrap.isEmpty();
  }

  /**
   * The secret of the client that a broker's gateways share. It has every right, and its acts are
   * not logged: a gateway checks and logs each of its own callers.
   */
  public Optional<AccessSecret> gatewaySecret() {
    return derive(GATEWAY).stream().findFirst().map(own -> new AccessSecret(GATEWAY_ID, own.key()));
  }

  /** What this broker greets others with, if it checks tokens. It gives a client no right. */
  public @Nullable AccessSecret peerSecret() {
    return isEnabled() ? bootstrap.getFirst().derive(PEER) : null;
  }

  /** Whether a broker that greets with this uses a bootstrap token that this one accepts. */
  public boolean acceptsPeer(@Nullable AccessSecret secret) {
    return secret == null
        ? !isEnabled()
        : peers.stream().anyMatch(peer -> peer.hasHash(secret.hash()));
  }

  /** For each bootstrap token, a secret that every broker has and no client does. */
  public List<AccessSecret> derive(String purpose) {
    return bootstrap.stream().map(secret -> secret.derive(purpose)).toList();
  }

  /**
   * As {@link #identify}, for a secret in its text form.
   *
   * @throws KeelException with {@code UNAUTHENTICATED}, or {@code UNAVAILABLE} for a token that is
   *     newer than this broker's list; or the {@link #doubtAbout doubt} about it
   */
  public Principal authenticate(@Nullable String secret, String origin) {
    AccessSecret parsed;
    try {
      parsed = secret == null || !isEnabled() ? null : AccessSecret.parse(secret);
    } catch (KeelException malformed) {
      AuditLog.unauthenticated(origin, AccessSecret.MALFORMED);
      throw malformed;
    }
    return switch (identify(parsed, origin)) {
      case Result.Ok<Principal>(var principal) -> {
        requireNoDoubtAbout(principal);
        yield principal;
      }
      case Result.Failed<Principal>(var failure) -> throw failure.toException();
    };
  }

  /**
   * A refusal is logged. {@code origin} is the caller's protocol and address, for the audit log.
   */
  public Result<Principal> identify(@Nullable AccessSecret secret, String origin) {
    if (!isEnabled()) {
      return Result.ok(anyone);
    }
    Result<Principal> result = secret == null ? Result.failed(NO_TOKEN) : find(secret, origin);
    if (result instanceof Result.Failed<Principal>(var failure)) {
      AuditLog.unauthenticated(origin, failure);
    }
    return result;
  }

  /**
   * Replaces the list, and tells the callers of the tokens that it revokes. A broker that has
   * quarantined its disk begins again with an empty one, since the last may have been of a history
   * that a restore has ended.
   */
  public synchronized void update(AccessList list) {
    Map<Long, TokenState> before = known.byId();
    Map<Long, TokenState> byId = new LinkedHashMap<>(before);
    byId.keySet().removeIf(id -> id <= list.created() || list.isRevoked(id));
    for (AccessToken token : list.tokens()) {
      TokenState state = before.get(token.id());
      byId.put(
          token.id(), state != null && state.hasHash(token.hash()) ? state : new TokenState(token));
    }
    known = new Known(list, byId);
    before.forEach(
        (id, state) -> {
          if (!state.equals(byId.get(id))) {
            state.revoke();
          }
        });
  }

  /** Refuses the tokens with these ids for now, and no longer those that were suspended before. */
  public void suspend(BitSet ids) {
    suspended = (BitSet) ids.clone();
  }

  /** Treats the present callers of suspended tokens as revoked. They may authenticate again. */
  public synchronized void endSuspendedSessions() {
    Map<Long, TokenState> byId = new LinkedHashMap<>(known.byId());
    List<TokenState> ended = byId.values().stream().filter(this::isSuspended).toList();
    byId.values().removeIf(this::isSuspended);
    known
        .list()
        .tokens()
        .forEach(token -> byId.computeIfAbsent(token.id(), id -> new TokenState(token)));
    known = new Known(known.list(), byId);
    ended.forEach(TokenState::revoke);
  }

  /** {@code reason} says why this broker may have missed a revocation, if it may, on any thread. */
  public void doubtTokensWhen(Supplier<@Nullable Failure> reason) {
    doubt = reason;
  }

  /** Why a caller must not be served now, whatever its rights. Null if it may be. */
  public @Nullable Failure doubtAbout(Principal caller) {
    if (!caller.isRevocable()) {
      return null;
    }
    return isSuspended(caller.state()) && !caller.isRevoked() ? SUSPENDED : doubt.get();
  }

  /** Throws the {@link #doubtAbout doubt}, if there is one. */
  public void requireNoDoubtAbout(Principal caller) {
    Failure refusal = doubtAbout(caller);
    if (refusal != null) {
      throw refusal.toException();
    }
  }

  /** Whether {@link #identify} would succeed. It logs nothing. */
  public boolean accepts(@Nullable AccessSecret secret) {
    return !isEnabled() || (secret != null && find(secret, "") instanceof Result.Ok);
  }

  /** The name of the token, if {@link #identify} would succeed. It logs nothing. */
  public @Nullable String nameOf(@Nullable String secret) {
    if (!isEnabled()) {
      return anyone.name();
    }
    try {
      return secret != null
              && find(AccessSecret.parse(secret), "") instanceof Result.Ok<Principal>(var found)
          ? found.name()
          : null;
    } catch (KeelException malformed) {
      return null;
    }
  }

  /** Whether a secret names a token that is newer than this broker's list. */
  public boolean isAhead(@Nullable AccessSecret secret) {
    return secret != null && secret.id() != GATEWAY_ID && secret.id() > known.list().created();
  }

  private Result<Principal> find(AccessSecret secret, String origin) {
    Bytes hash = secret.hash();
    if (secret.id() == AccessSecret.BOOTSTRAP_ID || secret.id() == GATEWAY_ID) {
      boolean isOperator = secret.id() == AccessSecret.BOOTSTRAP_ID;
      return (isOperator ? operators : gateways)
          .stream()
              .filter(state -> state.hasHash(hash))
              .findFirst()
              .map(state -> Result.ok(new Principal(state, origin, isOperator)))
              .orElse(Result.failed(isOperator ? WRONG_TOKEN : OTHER_GATEWAY));
    }
    Known now = known;
    if (now.list().isRevoked(secret.id())) {
      return Result.refused(
          ErrorCode.UNAUTHENTICATED, "Access token " + secret.id() + " has been revoked.");
    }
    if (secret.id() > now.list().created()) {
      return Result.failed(NOT_KNOWN_YET);
    }
    TokenState state = now.byId().get(secret.id());
    if (state == null || !state.hasHash(hash)) {
      return Result.failed(WRONG_TOKEN);
    }
    return isSuspended(state)
        ? Result.failed(SUSPENDED)
        : Result.ok(new Principal(state, origin, true));
  }

  private boolean isSuspended(TokenState state) {
    return suspended.get(Math.toIntExact(state.id()));
  }

  private static TokenState unrestricted(String name, Bytes hash) {
    return new TokenState(
        AccessSecret.BOOTSTRAP_ID,
        name,
        name.equals(BOOTSTRAP) ? name : null,
        ALL_RIGHTS,
        AccessPolicy.NO_QUOTA,
        hash);
  }
}
