package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.Connection;
import org.jspecify.annotations.Nullable;

/**
 * What one loop of a broker tells other brokers of its journal, and hears of theirs. A mark that
 * has moved goes ahead of the next frame on each connection, so whoever gets a vote or an
 * acknowledgment is a witness of the flush behind it.
 */
public interface WatermarkExchange {
  /** For a client, which has no journal and witnesses nothing. */
  WatermarkExchange NONE =
      new WatermarkExchange() {
        @Override
        public @Nullable FlushWatermark own() {
          return null;
        }

        @Override
        public void onPeerWatermark(FlushWatermark watermark) {}
      };

  /** This broker's mark, unless it has none to tell. */
  @Nullable FlushWatermark own();

  void onPeerWatermark(FlushWatermark watermark);

  /** Sends this broker's mark if it is not the one last {@code lastSent}, and returns it. */
  default @Nullable FlushWatermark sendIfChanged(
      Connection connection, @Nullable FlushWatermark lastSent) {
    FlushWatermark own = own();
    if (own != null && !own.equals(lastSent)) {
      connection.send(Frame.CODEC.encode(new Frame.Flushed(own)));
    }
    return own;
  }
}
