package dev.keel.runtime.real;

import dev.keel.common.Bytes;
import dev.keel.lab.fuzz.FuzzInput;
import dev.keel.lab.fuzz.Fuzzer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The preamble and the frames of a stream, which must not depend on how TCP cuts it. */
public final class FramingFuzzer implements Fuzzer {
  @Override
  public void run(FuzzInput input) {
    int pieceBytes = 1 + input.below(16);
    ByteBuf stream = Unpooled.wrappedBuffer(input.rest());
    if (stream.readableBytes() >= Preamble.BYTES
        && Preamble.read(stream).isPresent()
        && !framesOf(stream.slice(), pieceBytes)
            .equals(framesOf(stream.slice(), Integer.MAX_VALUE))) {
      throw new AssertionError("The frames differ when read " + pieceBytes + " bytes at a time.");
    }
  }

  private static List<Bytes> framesOf(ByteBuf stream, int pieceBytes) {
    FrameReader reader = new FrameReader();
    List<Bytes> frames = new ArrayList<>();
    while (stream.isReadable()) {
      ByteBuf piece = stream.readSlice(Math.min(pieceBytes, stream.readableBytes()));
      while (piece.isReadable() && !reader.isBroken()) {
        Optional.ofNullable(reader.next(piece)).ifPresent(frames::add);
      }
    }
    return frames;
  }
}
