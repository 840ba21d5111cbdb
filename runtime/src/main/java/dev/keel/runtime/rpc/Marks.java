package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.Mark;
import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.Connection;
import org.jspecify.annotations.Nullable;

/**
 * What one loop of a broker tells other brokers of its journal, and hears of theirs. A mark that
 * has moved goes ahead of the next frame on each connection, so whoever gets a vote or an
 * acknowledgment is a witness of the flush behind it.
 */
public interface Marks {
  /** For a client, which has no journal and witnesses nothing. */
  Marks NONE =
      new Marks() {
        @Override
        public @Nullable Mark own() {
          return null;
        }

        @Override
        public void hear(Mark mark) {}
      };

  /** This broker's mark, unless it has none to tell. */
  @Nullable Mark own();

  void hear(Mark mark);

  /** Sends this broker's mark if it is not the one last {@code told}, and returns it. */
  default @Nullable Mark tellIfMoved(Connection connection, @Nullable Mark told) {
    Mark own = own();
    if (own != null && !own.equals(told)) {
      connection.send(Frame.CODEC.encode(new Frame.Flushed(own)));
    }
    return own;
  }
}
