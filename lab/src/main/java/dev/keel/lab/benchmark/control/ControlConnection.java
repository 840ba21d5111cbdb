package dev.keel.lab.benchmark.control;

import dev.keel.common.Bytes;
import dev.keel.protocol.codec.Codec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** A connection between the controller and one generator process. */
final class ControlConnection implements AutoCloseable {
  private static final int MAX_MESSAGE_BYTES = 16 << 20;

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;

  ControlConnection(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    this.socket = socket;
    this.in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    this.out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  <T> void write(Class<T> type, T message) throws IOException {
    byte[] bytes = Codec.of(type).encode(message).toArray();
    out.writeInt(bytes.length);
    out.write(bytes);
    out.flush();
  }

  <T> T read(Class<T> type) throws IOException {
    return Codec.of(type)
        .decode(Bytes.wrap(in.readNBytes(Math.clamp(in.readInt(), 0, MAX_MESSAGE_BYTES))));
  }

  /** The last thing that a generator says. */
  void sendFile(Path file) throws IOException {
    out.writeLong(Files.size(file));
    Files.copy(file, out);
    out.flush();
    socket.shutdownOutput();
  }

  void receiveFile(Path file) throws IOException {
    long size = in.readLong();
    if (Files.copy(in, file, StandardCopyOption.REPLACE_EXISTING) != size) {
      throw new EOFException("A generator's trace was cut short.");
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
