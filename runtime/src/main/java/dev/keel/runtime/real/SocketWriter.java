package dev.keel.runtime.real;

import dev.keel.common.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writing end of a socket, on the socket's own loop. All that it is given in a turn leaves
 * together, so the further that loop falls behind, the less each frame costs it. A few frames with
 * nothing queued before them go straight to the kernel, which is cheaper than Netty's queue. Under
 * TLS none may, since that would bypass the encryption.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The connection hears of a close.
final class SocketWriter {
  /** Frames share a buffer up to this size, which Netty's pools serve cheaply. */
  private static final int BUFFER_BYTES = 256 << 10;

  private static final int DIRECT_WRITE_BYTES = 64 << 10;
  private static final ThreadLocal<ByteBuffer> DIRECT_WRITE_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(DIRECT_WRITE_BYTES));

  private final RealLoop loop;
  private @Nullable List<Bytes> gathered;
  private @Nullable Channel channel;
  private @Nullable Socket socket;
  private long queuedBytes;
  private volatile long writtenBytes;

  SocketWriter(RealLoop loop) {
    this.loop = loop;
  }

  static int sizeOf(Bytes frame) {
    return Integer.BYTES + frame.length();
  }

  /** How much the kernel has taken, ever. Any thread may ask. */
  long writtenBytes() {
    return writtenBytes;
  }

  void attach(Channel connected) {
    channel = connected;
    if (connected.pipeline().get(SslHandler.class) == null
        && connected instanceof UnixChannel unix
        && unix.fd() instanceof Socket raw) {
      socket = raw;
    }
    flush();
  }

  /** Takes the list too. */
  void write(List<Bytes> frames) {
    if (gathered == null) {
      gathered = frames;
      loop.flushLater(this);
    } else {
      gathered.addAll(frames);
    }
  }

  void flush() {
    List<Bytes> frames = gathered;
    if (channel == null || frames == null) {
      return;
    }
    gathered = null;
    long bytes = 0;
    for (Bytes frame : frames) {
      bytes += sizeOf(frame);
    }
    if (socket != null && socket.isOpen() && queuedBytes == 0 && bytes <= DIRECT_WRITE_BYTES) {
      writeAtOnce(channel, socket, frames);
    } else {
      enqueue(channel, frames, bytes);
    }
  }

  void close() {
    flush();
    gathered = null;
    if (channel != null) {
      channel.close();
    }
  }

  private void writeAtOnce(Channel to, Socket raw, List<Bytes> frames) {
    ByteBuffer buffer = DIRECT_WRITE_BUFFER.get().clear();
    for (Bytes frame : frames) {
      buffer.putInt(frame.length()).put(frame.array(), frame.offset(), frame.length());
    }
    try {
      buffer.flip().position(raw.send(buffer, 0, buffer.limit()));
    } catch (IOException broken) {
      to.close();
      return;
    }
    noteWritten(buffer.position());
    if (buffer.hasRemaining()) {
      enqueue(to, to.alloc().ioBuffer(buffer.remaining()).writeBytes(buffer));
      to.flush();
    }
  }

  private void enqueue(Channel to, List<Bytes> frames, long bytes) {
    long left = bytes;
    for (int next = 0; next < frames.size(); ) {
      int capacity = Math.max(sizeOf(frames.get(next)), (int) Math.min(left, BUFFER_BYTES));
      ByteBuf buffer = to.alloc().ioBuffer(capacity, capacity);
      for (; next < frames.size() && sizeOf(frames.get(next)) <= buffer.writableBytes(); next++) {
        Bytes frame = frames.get(next);
        buffer.writeInt(frame.length()).writeBytes(frame.array(), frame.offset(), frame.length());
      }
      left -= buffer.readableBytes();
      enqueue(to, buffer);
    }
    to.flush();
  }

  private void enqueue(Channel to, ByteBuf buffer) {
    int size = buffer.readableBytes();
    queuedBytes += size;
    to.write(buffer)
        .addListener(
            done -> {
              queuedBytes -= size;
              noteWritten(size);
              if (!done.isSuccess()) {
                socket = null; // No later frame may arrive when this one has not.
                to.close();
              }
            });
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this loop writes it.
  private void noteWritten(int bytes) {
    writtenBytes += bytes;
  }
}
