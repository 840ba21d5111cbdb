package dev.keel.runtime.access;

import dev.keel.common.Bytes;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.AccessToken;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What all the callers with one access token share at a broker: its quotas and its revocation. */
final class TokenState {
  private final long id;
  private final String name;
  private final @Nullable String owner;
  private final List<AccessRule> rules;
  private final Bytes hash;
  private final ByteQuota produceQuota;
  private final ByteQuota consumeQuota;
  private final Map<Object, Runnable> revocationListeners = new LinkedHashMap<>();
  private volatile boolean revoked;

  TokenState(AccessToken token) {
    this(
        token.id(),
        token.policy().name(),
        token.policy().ownerOrName(),
        token.policy().rules(),
        token.policy().bytesPerSecond(),
        token.hash());
  }

  TokenState(
      long id,
      String name,
      @Nullable String owner,
      List<AccessRule> rules,
      long bytesPerSecond,
      Bytes hash) {
    this.id = id;
    this.name = name;
    this.owner = owner;
    this.rules = rules;
    this.hash = hash;
    this.produceQuota = new ByteQuota(bytesPerSecond);
    this.consumeQuota = new ByteQuota(bytesPerSecond);
  }

  long id() {
    return id;
  }

  String name() {
    return name;
  }

  @Nullable String owner() {
    return owner;
  }

  List<AccessRule> rules() {
    return rules;
  }

  ByteQuota produceQuota() {
    return produceQuota;
  }

  ByteQuota consumeQuota() {
    return consumeQuota;
  }

  boolean hasHash(Bytes other) {
    return MessageDigest.isEqual(hash.toArray(), other.toArray());
  }

  boolean isRevocable() {
    return id != AccessSecret.BOOTSTRAP_ID;
  }

  boolean isRevoked() {
    return revoked;
  }

  Runnable whenRevoked(Runnable listener) {
    Object registration = new Object();
    synchronized (this) {
      if (!revoked) {
        revocationListeners.put(registration, listener);
        return () -> removeListener(registration);
      }
    }
    listener.run();
    return () -> {};
  }

  void revoke() {
    List<Runnable> listeners;
    synchronized (this) {
      revoked = true;
      listeners = List.copyOf(revocationListeners.values());
      revocationListeners.clear();
    }
    listeners.forEach(Runnable::run);
  }

  private synchronized void removeListener(Object registration) {
    revocationListeners.remove(registration);
  }
}
