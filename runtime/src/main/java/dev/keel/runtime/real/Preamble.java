package dev.keel.runtime.real;

import dev.keel.runtime.Plane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;

/** The first bytes of a connection: "KEEL", the version of the framing, and the plane. */
final class Preamble {
  static final int BYTES = 6;

  private static final int MAGIC = 0x4B45454C;
  private static final int VERSION = 3;
  private static final List<Plane> PLANES = List.of(Plane.CONTROL, Plane.DATA, Plane.CLIENTS);

  private Preamble() {}

  static ByteBuf of(Plane plane) {
    return Unpooled.buffer(BYTES)
        .writeInt(MAGIC)
        .writeByte(VERSION)
        .writeByte(PLANES.indexOf(plane));
  }

  /** The plane that {@code bytes} ask for, if they begin with a preamble. */
  static Optional<Plane> read(ByteBuf bytes) {
    if (bytes.readInt() != MAGIC || bytes.readByte() != VERSION) {
      return Optional.empty();
    }
    int plane = bytes.readUnsignedByte();
    return plane < PLANES.size() ? Optional.of(PLANES.get(plane)) : Optional.empty();
  }
}
