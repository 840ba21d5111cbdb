package dev.keel.lab.benchmark.analysis;

import dev.keel.protocol.Invariant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The traces of a run, read as one: any stream's rows can be had without touching the others. */
final class Traces implements AutoCloseable {
  private record Place(FileChannel file, long offset, int rows, int bytes) {}

  private final TraceLayout layout;
  private final List<FileChannel> files = new ArrayList<>();
  private final List<List<Place>> streams;

  Traces(TraceLayout layout) {
    this.layout = layout;
    this.streams = Stream.<List<Place>>generate(ArrayList::new).limit(layout.streams()).toList();
  }

  /** Takes in a trace, unless it is cut short or of another workload. */
  void open(Path path) throws IOException {
    FileChannel file = FileChannel.open(path);
    files.add(file);
    long size = file.size();
    ByteBuffer buffer = ByteBuffer.allocate(TraceBlock.MOST_BYTES);
    for (long offset = 0; offset + TraceBlock.HEADER_BYTES <= size; ) {
      fill(buffer, new Place(file, offset, 0, TraceBlock.HEADER_BYTES));
      int stream = buffer.getInt();
      Place place =
          new Place(file, offset + TraceBlock.HEADER_BYTES, buffer.getInt(), buffer.getInt());
      offset = place.offset() + place.bytes();
      if (stream == TraceBlock.END && offset == size) {
        fill(buffer, place);
        if (new TraceBlock.Numbers(buffer).next() != layout.fingerprint()) {
          break;
        }
        return;
      }
      if (stream < 0 || stream >= streams.size() || place.bytes() <= 0) {
        break;
      }
      streams.get(stream).add(place);
    }
    throw new IllegalArgumentException(path + " is not a whole trace of this workload.");
  }

  long rows(int stream) {
    return streams.get(stream).stream().mapToLong(Place::rows).sum();
  }

  /** Calls the reader once for each row, whose numbers it must take, all of them. */
  void read(int stream, Consumer<TraceBlock.Numbers> reader) {
    ByteBuffer buffer = ByteBuffer.allocate(TraceBlock.MOST_BYTES);
    TraceBlock.Numbers numbers = new TraceBlock.Numbers(buffer);
    for (Place place : streams.get(stream)) {
      fill(buffer, place);
      for (int row = 0; row < place.rows(); row++) {
        reader.accept(numbers);
      }
      Invariant.check(!buffer.hasRemaining(), "a block holds its rows and nothing else");
    }
  }

  @Override
  public void close() throws IOException {
    for (FileChannel file : files) {
      file.close();
    }
  }

  private static void fill(ByteBuffer buffer, Place place) {
    buffer.clear().limit(place.bytes());
    try {
      while (buffer.hasRemaining()) {
        int read = place.file().read(buffer, place.offset() + buffer.position());
        Invariant.check(read > 0, "a trace does not shrink");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffer.flip();
  }
}
