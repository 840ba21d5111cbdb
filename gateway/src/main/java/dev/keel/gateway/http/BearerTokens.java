package dev.keel.gateway.http;

import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.access.Principal;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** Authenticates the {@code Authorization} header of HTTP and of gRPC (RFC 6750). */
public final class BearerTokens {
  private static final String SCHEME = "Bearer ";

  private BearerTokens() {}

  /** Throws as {@link Authenticator#authenticate} does. Another scheme counts as no token. */
  public static Principal authenticate(
      Authenticator authenticator, @Nullable String header, String origin) {
    return authenticator.authenticate(secretIn(header), origin);
  }

  static @Nullable String secretIn(@Nullable String header) {
    return header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        ? header.substring(SCHEME.length())
        : null;
  }

  /** A caller as the audit log names it, such as {@code HTTP 10.0.0.7:51234}. */
  public static String originOf(String protocol, @Nullable SocketAddress remote) {
    return protocol
        + " "
        + (remote instanceof InetSocketAddress inet ? NetUtil.toSocketAddressString(inet) : remote);
  }
}
