package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import java.time.Duration;

/** Accepts one plane's incoming connections, and closes those whose other end has vanished. */
public final class RpcServer {
  private static final Duration IDLE_SWEEP_PERIOD = Duration.ofSeconds(60);

  private final Loop loop;
  private final DiskId self;
  private final WatermarkExchange watermarks;
  private final RpcHandler handler;
  private final ServerConnections connections;

  /** Call this on {@code loop}, and give {@link #accept} to the network. */
  public RpcServer(Loop loop, DiskId self, WatermarkExchange watermarks, RpcHandler handler) {
    this(loop, self, watermarks, handler, Long.MAX_VALUE);
  }

  /** The same, for a process whose heap may be too small for the usual limits. */
  public RpcServer(
      Loop loop, DiskId self, WatermarkExchange watermarks, RpcHandler handler, long heapBytes) {
    this.loop = loop;
    this.watermarks = watermarks;
    this.connections = new ServerConnections(loop, heapBytes);

    this.self = self;
    this.handler = handler;
    loop.every(IDLE_SWEEP_PERIOD, connections::closeIdle);
  }

  public Connection.Handler accept(Connection connection) {
    ServerConnection accepted =
        new ServerConnection(loop, connection, self, watermarks, handler, connections);
    connections.add(accepted);
    return accepted;
  }
}
