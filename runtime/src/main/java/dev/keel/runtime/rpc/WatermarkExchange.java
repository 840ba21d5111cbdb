package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskHistory;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.Connection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges flush watermarks between one loop of a broker and its peers. A watermark that has
 * advanced is sent ahead of the next frame on each connection, so a peer that receives a vote or an
 * acknowledgment also learns of the flush behind it.
 */
public interface WatermarkExchange {
  /** For a client, which has no journal and keeps no peer's watermark. */
  WatermarkExchange NONE =
      new WatermarkExchange() {
        @Override
        public @Nullable FlushWatermark own() {
          return null;
        }

        @Override
        public void onPeerWatermark(FlushWatermark watermark) {}
      };

  /** This broker's flush watermark, if it has one. */
  @Nullable FlushWatermark own();

  void onPeerWatermark(FlushWatermark watermark);

  /**
   * The watermarks at the ends of this broker's last few boots, oldest first. A connection begins
   * with them, so that a peer that missed those boots knows that the present one follows them.
   */
  default List<FlushWatermark> earlier() {
    return List.of();
  }

  /** This broker's boots, if it has a disk. */
  default @Nullable DiskHistory history() {
    return null;
  }

  /**
   * Whether a serving peer has found that this disk lost the boot while most others lost nothing.
   */
  default boolean wasLostAlone(Boot boot) {
    return false;
  }

  /** Sends this broker's flush watermark if it differs from {@code lastSent}, and returns it. */
  default @Nullable FlushWatermark sendIfChanged(
      Connection connection, @Nullable FlushWatermark lastSent) {
    FlushWatermark own = own();
    if (own != null && !own.equals(lastSent)) {
      if (lastSent == null) {
        earlier().forEach(end -> connection.send(Frame.CODEC.encode(new Frame.Flushed(end))));
      }
      connection.send(Frame.CODEC.encode(new Frame.Flushed(own)));
    }
    return own;
  }
}
