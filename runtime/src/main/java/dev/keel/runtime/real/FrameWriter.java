package dev.keel.runtime.real;

import dev.keel.protocol.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/** Collects a turn's frames, so that they can be handed to the kernel together. */
final class FrameWriter {
  /** Frames share a buffer up to this size, which Netty's pools serve cheaply. */
  private static final int BUFFER_BYTES = 256 << 10;

  private final AtomicLong writingBytes = new AtomicLong();
  private Queue<Bytes> queued = new ArrayDeque<>(1);
  private long queuedBytes;

  /** Returns whether this is the first frame since the last write. */
  boolean add(Bytes frame) {
    queued.add(frame);
    queuedBytes += sizeOf(frame);
    return queued.size() == 1;
  }

  long backlogBytes() {
    return queuedBytes + writingBytes.get();
  }

  /** Takes what is queued, and gives the task that writes it, for the channel's own loop. */
  Runnable writingTo(Channel channel) {
    Queue<Bytes> frames = queued;
    long bytes = queuedBytes;
    discard();
    writingBytes.addAndGet(bytes);
    return () -> write(channel, frames, bytes);
  }

  void discard() {
    queued = new ArrayDeque<>(1);
    queuedBytes = 0;
  }

  private void write(Channel channel, Queue<Bytes> frames, long bytes) {
    for (long left = bytes; left > 0; ) {
      ByteBuf buffer = nextBuffer(channel, frames, left);
      int size = buffer.readableBytes();
      left -= size;
      channel.write(buffer).addListener(done -> written(channel, size, done.isSuccess()));
    }
    channel.flush();
  }

  private static ByteBuf nextBuffer(Channel channel, Queue<Bytes> frames, long bytes) {
    int room = Math.max(sizeOf(frames.element()), (int) Math.min(bytes, BUFFER_BYTES));
    ByteBuf buffer = channel.alloc().ioBuffer(room, room);
    while (!frames.isEmpty() && sizeOf(frames.element()) <= buffer.writableBytes()) {
      Bytes frame = frames.remove();
      buffer.writeInt(frame.length()).writeBytes(frame.array(), frame.offset(), frame.length());
    }
    return buffer;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The connection hears of the close.
  private void written(Channel channel, int size, boolean success) {
    writingBytes.addAndGet(-size);
    if (!success) {
      // No later frame may arrive when this one has not.
      channel.close();
    }
  }

  private static int sizeOf(Bytes frame) {
    return Integer.BYTES + frame.length();
  }
}
