package dev.keel.lab.benchmark.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Neighbouring ports for a server, or for a small cluster. They lie outside the ephemeral range, so
 * that no outgoing connection takes the port of a server that is down. The block's last port is
 * held open as the claim on all of it, which every process can see and which ends with its owner.
 * Every block begins at a multiple of its size, so two blocks are either the same or apart.
 */
public final class PortBlock implements AutoCloseable {
  static final int SIZE = 20;

  private static final int FIRST_UNPRIVILEGED = 1_024;
  private static final int PORTS = 65_536;

  /** One of so many is drawn, so that a late client of the last cluster seldom finds the next. */
  private static final int DRAWN_FROM = 45;

  private final int first;
  private final ServerSocket claim;

  private PortBlock(int first, ServerSocket claim) {
    this.first = first;
    this.claim = claim;
  }

  /** The property {@code keel.lowestPort} says where to look first. */
  public static PortBlock claim() {
    return claimFirst(PortBlock::tryClaim);
  }

  /** Two blocks a hundred ports apart, the lower first, as {@code keel dev} needs them. */
  public static List<PortBlock> claimWithNextHundred() {
    Set<Integer> allowed = Set.copyOf(candidates(0, EphemeralPorts.ofThisMachine()));
    return claimFirst(
        first -> allowed.contains(first + 100) ? tryClaimPair(first) : Optional.empty());
  }

  private static Optional<List<PortBlock>> tryClaimPair(int first) {
    Optional<PortBlock> lower = tryClaim(first);
    Optional<List<PortBlock>> pair =
        lower.flatMap(block -> tryClaim(first + 100).map(upper -> List.of(block, upper)));
    if (pair.isEmpty()) {
      lower.ifPresent(PortBlock::close);
    }
    return pair;
  }

  private static <T> T claimFirst(Function<Integer, Optional<T>> attempt) {
    List<Integer> firsts =
        new ArrayList<>(
            candidates(
                Integer.getInteger("keel.lowestPort", 23_000), EphemeralPorts.ofThisMachine()));
    Collections.shuffle(firsts.subList(0, Math.min(DRAWN_FROM, firsts.size())));
    return firsts.stream()
        .map(attempt)
        .flatMap(Optional::stream)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("No block of ports is free."));
  }

  /**
   * The first port of each block: upward from {@code preferred}, and then downward. A machine whose
   * ephemeral range leaves no block cannot rule a clash out, so there any port has to do.
   */
  static List<Integer> candidates(int preferred, EphemeralPorts ephemeral) {
    List<Integer> all =
        IntStream.range(Math.ceilDiv(FIRST_UNPRIVILEGED, SIZE), PORTS / SIZE)
            .mapToObj(block -> block * SIZE)
            .filter(first -> !EphemeralPorts.LINUX_DEFAULT.overlaps(first, first + SIZE - 1))
            .sorted(
                Comparator.<Integer, Boolean>comparing(first -> first < preferred)
                    .thenComparingInt(first -> Math.abs(first - preferred)))
            .toList();
    List<Integer> outside =
        all.stream().filter(first -> !ephemeral.overlaps(first, first + SIZE - 1)).toList();
    return outside.isEmpty() ? all : outside;
  }

  public static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  public int port(int index) {
    return first + Objects.checkIndex(index, SIZE - 1);
  }

  public String address(int index) {
    return "127.0.0.1:" + port(index);
  }

  /** No other block on this machine has it, while this one is claimed. */
  int number() {
    return first / SIZE;
  }

  @Override
  public void close() {
    try {
      claim.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Optional<PortBlock> tryClaim(int first) {
    PortBlock block;
    try {
      block = new PortBlock(first, listen(first + SIZE - 1));
    } catch (IOException claimed) {
      return Optional.empty();
    }
    try {
      for (int i = 0; i < SIZE - 1; i++) {
        listen(block.port(i)).close();
      }
      return Optional.of(block);
    } catch (IOException inUse) {
      block.close();
      return Optional.empty();
    }
  }
}
