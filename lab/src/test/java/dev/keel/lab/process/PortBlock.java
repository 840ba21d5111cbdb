package dev.keel.lab.process;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Neighbouring ports on loopback, for one cluster. They lie below the ephemeral range, so that no
 * outgoing connection takes the port of a broker that is down. The block's last port is held open
 * as the claim on all of it, which every process can see and which ends with its owner.
 */
public final class PortBlock implements AutoCloseable {
  private static final int LOWEST = Integer.getInteger("keel.lowestPort", 23_000);
  private static final int BLOCKS = 50;
  private static final int SIZE = 20;

  private final int first;
  private final ServerSocket claim;

  private PortBlock(int first, ServerSocket claim) {
    this.first = first;
    this.claim = claim;
  }

  public static PortBlock claim() {
    int start = new Random().nextInt(BLOCKS);
    return IntStream.range(start, start + BLOCKS)
        .mapToObj(block -> tryClaim(LOWEST + block % BLOCKS * SIZE))
        .flatMap(Optional::stream)
        .findFirst()
        .orElseThrow(() -> new AssertionError("No block of ports is free."));
  }

  public int port(int index) {
    return first + Objects.checkIndex(index, SIZE - 1);
  }

  public String address(int index) {
    return "127.0.0.1:" + port(index);
  }

  @Override
  public void close() {
    Unchecked.run(claim::close);
  }

  static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  private static Optional<PortBlock> tryClaim(int first) {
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
