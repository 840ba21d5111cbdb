package dev.keel.protocol.cluster;

import java.util.Arrays;
import java.util.List;

/** A host and a TCP port. */
public record Address(String host, int port) {
  public Address {
    if (host.isBlank() || port < 1 || port > 65_535) {
      throw notAnAddress(host + ":" + port);
    }
  }

  /** Reads {@code HOST:PORT}, with an IPv6 host in brackets. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1);
    if (colon < 0 || !port.matches("\\d{1,5}")) {
      throw notAnAddress(text);
    }
    return new Address(text.substring(0, colon).replaceAll("^\\[|]$", ""), Integer.parseInt(port));
  }

  /** Reads addresses separated by commas. */
  public static List<Address> parseAll(String text) {
    return Arrays.stream(text.split(",")).map(String::strip).map(Address::parse).toList();
  }

  private static IllegalArgumentException notAnAddress(String text) {
    return new IllegalArgumentException("'" + text + "' is not an address: write HOST:PORT.");
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
