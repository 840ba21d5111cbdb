package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadThrottleTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @BeforeEach
  void install() {
    channel.freezeTime();
    new ReadThrottle().install(channel);
  }

  @Test
  void aLargeFirstMessageIsReadWithPauses() {
    assertThat(keepsReadingAfter(2)).isTrue();
    assertThat(keepsReadingAfter(1)).isFalse();

    channel.advanceTimeBy(250, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();

    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void validMessagesAllowLargerOnes() {
    for (int mebibytes : List.of(2, 6, 16, 16)) {
      assertThat(keepsReadingAfter(mebibytes)).isTrue();
      ReadThrottle.onValidMessage(channel);
    }
  }

  private boolean keepsReadingAfter(int mebibytes) {
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[mebibytes << 20]));
    return channel.config().isAutoRead();
  }
}
