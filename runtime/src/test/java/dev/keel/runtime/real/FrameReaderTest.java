package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keel.common.Bytes;
import dev.keel.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
  @Property
  void framesSurviveHoweverTheStreamIsCut(
      @ForAll @Size(max = 10) List<byte[]> frames, @ForAll long seed) {
    ByteBuf stream = Unpooled.buffer();
    frames.forEach(frame -> stream.writeInt(frame.length).writeBytes(frame));
    var random = new SplittableRandom(seed);
    FrameReader reader = new FrameReader();
    List<Bytes> read = new ArrayList<>();

    while (stream.isReadable()) {
      ByteBuf piece = stream.readSlice(Math.min(stream.readableBytes(), random.nextInt(1, 40)));
      while (piece.isReadable()) {
        Optional.ofNullable(reader.next(piece)).ifPresent(read::add);
      }
    }

    assertThat(read).isEqualTo(frames.stream().map(Bytes::wrap).toList());
  }

  @Test
  void announcingALongFrameAllocatesNothingForIt() {
    ByteBuf announcement = Unpooled.buffer().writeInt(Network.MAX_FRAME_BYTES).writeByte(1);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    Bytes frame = new FrameReader().next(announcement);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(1 << 20);
    assertThat(frame).isNull();
  }
}
