package dev.keel.gateway.grpc;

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
  private static final int MAX_CALLS = 4096;
  private static final int GUARANTEED_CALLS = 256;
  private static final int MAX_WITH_GUARANTEED = 2 * MAX_CALLS;

  private final Map<String, Integer> byAddress = new HashMap<>();
  private int open;

  boolean tryAcquire(ServerCall<?, ?> call) {
    String address = addressOf(call);
    if (open
        >= (byAddress.getOrDefault(address, 0) < GUARANTEED_CALLS
            ? MAX_WITH_GUARANTEED
            : MAX_CALLS)) {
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
