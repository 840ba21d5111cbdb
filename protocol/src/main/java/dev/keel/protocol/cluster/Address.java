package dev.keel.protocol.cluster;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host and a TCP port. */
public record Address(String host, int port) {
  private static final Pattern TEXT = Pattern.compile("(\\[[\\w:.%-]+]|[\\p{L}\\w.-]+):(\\d{1,5})");
  private static final Pattern LISTED = Pattern.compile("[^\\s\\h,\\uFEFF]+");

  public Address {
    if (host.isBlank() || port < 1 || port > 65_535) {
      throw notAnAddress(host + ":" + port);
    }
  }

  /** Reads {@code HOST:PORT}, with an IPv6 host in brackets. */
  public static Address parse(String text) {
    Matcher parts = TEXT.matcher(text.strip());
    if (!parts.matches()) {
      throw notAnAddress(text.strip());
    }
    return new Address(parts.group(1).replaceAll("^\\[|]$", ""), Integer.parseInt(parts.group(2)));
  }

  /** Reads at least one address. Commas or spaces separate them. */
  public static List<Address> parseAll(String text) {
    List<Address> all = LISTED.matcher(text).results().map(each -> parse(each.group())).toList();
    if (all.isEmpty()) {
      throw notAnAddress(text);
    }
    return all;
  }

  private static IllegalArgumentException notAnAddress(String text) {
    return new IllegalArgumentException(
        "'%s' is not an address: write %s.".formatted(text, adviceFor(text)));
  }

  private static String adviceFor(String text) {
    if (text.contains("/")) {
      return "HOST:PORT with no scheme or path, as in alpha:7400";
    } else if (text.contains(";")) {
      return "HOST:PORT, with commas in a list";
    } else if (text.contains(",")) {
      return "one HOST:PORT, as in alpha:7400";
    } else if (text.indexOf(':') != text.lastIndexOf(':')) {
      return "HOST:PORT with an IPv6 host in brackets, as in [::1]:7400";
    }
    return "HOST:PORT with a host and a port from 1 to 65535, as in alpha:7400";
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
