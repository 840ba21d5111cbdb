package dev.keel.runtime.real;

import dev.keel.protocol.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;

/** Collects a turn's frames, and hands them to the kernel together. */
final class FrameWriter {
  /** Frames share a buffer up to this size, which Netty's pools serve cheaply. */
  private static final int BUFFER_BYTES = 256 << 10;

  private final Queue<Bytes> queued = new ArrayDeque<>();
  private long queuedBytes;
  private long writingBytes;

  /** Returns whether this is the first frame since the last write. */
  boolean add(Bytes frame) {
    queued.add(frame);
    queuedBytes += sizeOf(frame);
    return queued.size() == 1;
  }

  long backlogBytes() {
    return queuedBytes + writingBytes;
  }

  void writeTo(Channel channel) {
    while (!queued.isEmpty()) {
      ByteBuf buffer = nextBuffer(channel);
      int size = buffer.readableBytes();
      queuedBytes -= size;
      writingBytes += size;
      channel.write(buffer).addListener(done -> written(channel, size, done.isSuccess()));
    }
    channel.flush();
  }

  void discard() {
    queued.clear();
    queuedBytes = 0;
  }

  private ByteBuf nextBuffer(Channel channel) {
    int room = Math.max(sizeOf(queued.element()), (int) Math.min(queuedBytes, BUFFER_BYTES));
    ByteBuf buffer = channel.alloc().ioBuffer(room, room);
    while (!queued.isEmpty() && sizeOf(queued.element()) <= buffer.writableBytes()) {
      Bytes frame = queued.remove();
      buffer.writeInt(frame.length()).writeBytes(frame.array(), frame.offset(), frame.length());
    }
    return buffer;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The connection hears of the close.
  private void written(Channel channel, int size, boolean success) {
    writingBytes -= size;
    if (!success) {
      // No later frame may arrive when this one has not.
      channel.close();
    }
  }

  private static int sizeOf(Bytes frame) {
    return Integer.BYTES + frame.length();
  }
}
