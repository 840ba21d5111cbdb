package dev.keel.runtime.real.tls;

import dev.keel.common.Bytes;
import dev.keel.runtime.real.text.SavedText;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** What a file of certificates or a key held when it was read. */
record PemFile(String name, Bytes content) {
  static PemFile read(Path path) {
    return new PemFile(path.toString(), Bytes.utf8(SavedText.read(path)));
  }

  InputStream open() {
    return new ByteArrayInputStream(content.array(), content.offset(), content.length());
  }

  /** Gives it to one of Netty's parsers, whose own errors do not name the file. */
  void parse(String expected, Consumer<InputStream> parser) {
    try {
      parser.accept(open());
    } catch (IllegalArgumentException e) {
      throw new UncheckedIOException(name + " does not hold " + expected + ".", new IOException(e));
    }
  }

  /** The content may be a private key. */
  @Override
  public String toString() {
    return name;
  }
}
