package dev.keel.gateway.grpc;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import io.grpc.Grpc;
import io.grpc.ServerCall;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the calls that are open. An address with few may exceed the usual bound, so one client
 * cannot shut the others out. It is used only on the gateway's thread.
 */
final class CallPermits {
  static final Failure EXHAUSTED =
      Failure.refused(ErrorCode.OVERLOADED, "This broker has too many calls open: try another.");

  /** An address has few while it has less than one such part of the usual bound. */
  private static final int GUARANTEED_PARTS = 16;

  private final int maxCalls;

  private final Map<String, Integer> byAddress = new HashMap<>();
  private int open;

  /** With addresses that have few, there may be twice {@code maxCalls}. */
  CallPermits(int maxCalls) {
    this.maxCalls = maxCalls;
  }

  boolean tryAcquire(ServerCall<?, ?> call) {
    String address = addressOf(call);
    boolean hasFew = byAddress.getOrDefault(address, 0) < maxCalls / GUARANTEED_PARTS;
    if (open >= (hasFew ? 2 * maxCalls : maxCalls)) {
      return false;
    }
    open++;
    byAddress.merge(address, 1, Integer::sum);
    return true;
  }

  void release(ServerCall<?, ?> call) {
    open--;
    byAddress.computeIfPresent(addressOf(call), (address, calls) -> calls == 1 ? null : calls - 1);
  }

  private static String addressOf(ServerCall<?, ?> call) {
    return call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)
            instanceof InetSocketAddress remote
        ? remote.getHostString()
        : "";
  }
}
