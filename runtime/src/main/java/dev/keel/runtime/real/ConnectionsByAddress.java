package dev.keel.runtime.real;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/** A set of connections that knows which remote address has the most. */
final class ConnectionsByAddress {
  private static final int IPV6_NETWORK_BYTES = 8;

  private final Map<String, SequencedSet<Channel>> byAddress = new HashMap<>();

  /** An address is taken out of this while its count changes. */
  private final NavigableSet<String> byCount =
      new TreeSet<>(
          Comparator.comparingInt(this::countOf).thenComparing(Comparator.naturalOrder()));

  private int size;

  /** One host usually has a whole /64 of IPv6, so that counts as one address. */
  static String addressOf(Channel channel) {
    if (!(channel.remoteAddress() instanceof InetSocketAddress remote)) {
      return "";
    }
    byte[] bytes = remote.getAddress().getAddress();
    return HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, IPV6_NETWORK_BYTES));
  }

  int size() {
    return size;
  }

  int countOf(String address) {
    SequencedSet<Channel> channels = byAddress.get(address);
    return channels == null ? 0 : channels.size();
  }

  /** Oldest first. The set must not be empty. */
  SequencedSet<Channel> ofBusiestAddress() {
    return requireNonNull(byAddress.get(byCount.last()));
  }

  void add(String address, Channel channel) {
    byCount.remove(address);
    byAddress.computeIfAbsent(address, first -> new LinkedHashSet<>()).add(channel);
    byCount.add(address);
    size++;
  }

  boolean contains(String address, Channel channel) {
    SequencedSet<Channel> channels = byAddress.get(address);
    return channels != null && channels.contains(channel);
  }

  boolean remove(String address, Channel channel) {
    if (!contains(address, channel)) {
      return false;
    }
    SequencedSet<Channel> channels = requireNonNull(byAddress.get(address));
    byCount.remove(address);
    channels.remove(channel);
    if (channels.isEmpty()) {
      byAddress.remove(address);
    } else {
      byCount.add(address);
    }
    size--;
    return true;
  }
}
