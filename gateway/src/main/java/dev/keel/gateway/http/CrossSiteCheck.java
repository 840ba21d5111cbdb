package dev.keel.gateway.http;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a web page from elsewhere from using a browser to call this broker. It relies on headers
 * that browsers set and pages cannot. Programs send none of them but {@code Host}.
 *
 * @param onlyName set for a loopback listener that needs no access token: the one name, besides
 *     {@code localhost} and IP addresses, by which it may be called. After DNS rebinding a page is
 *     of the same origin as the broker, and only its host name gives it away
 */
record CrossSiteCheck(@Nullable String onlyName) {
  private static final Pattern PORT = Pattern.compile(":\\d+$");
  private static final Failure CROSS_SITE =
      Failure.refused(ErrorCode.FORBIDDEN, "A web page from another origin may not call a broker.");
  private static final Failure WRONG_HOST =
      Failure.refused(
          ErrorCode.FORBIDDEN,
          "This broker needs no access token, so it answers to no other host name: call it as localhost, or by its IP address.");

  /** Null if the request may go on. */
  @Nullable Failure refusalOf(HttpRequest head) {
    String host = head.headers().get(HttpHeaderNames.HOST);
    if (onlyName != null && host != null && !isOwn(PORT.matcher(host).replaceFirst(""))) {
      return WRONG_HOST;
    }
    return isCrossSite(head, host) ? CROSS_SITE : null;
  }

  private boolean isOwn(String name) {
    return NetUtil.isValidIpV4Address(name)
        || NetUtil.isValidIpV6Address(name)
        || name.equalsIgnoreCase("localhost")
        || name.equalsIgnoreCase(onlyName);
  }

  /** {@code Sec-Fetch-Site} comes first, since a proxy may have changed {@code Host}. */
  private static boolean isCrossSite(HttpRequest head, @Nullable String host) {
    HttpHeaders headers = head.headers();
    String site = headers.get("sec-fetch-site");
    if (site != null) {
      boolean followsLink =
          head.method().equals(HttpMethod.GET)
              && headers.contains("sec-fetch-dest", "document", false);
      return !(site.equals("same-origin") || site.equals("none") || followsLink);
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    return origin != null
        && !origin.equalsIgnoreCase("http://" + host)
        && !origin.equalsIgnoreCase("https://" + host);
  }
}
