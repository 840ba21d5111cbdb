package dev.keel.lab.fuzz;

import dev.keel.common.Bytes;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.codec.MalformedException;
import java.util.List;

/**
 * Every type that is decoded with a {@link Codec}: frames, replies, Raft messages, log records,
 * commands and snapshots. It takes them from the pinned schema, so a new one cannot be left out.
 */
final class CodecFuzzer implements Fuzzer {
  private final List<Class<?>> types;
  private final ValueGenerator values = new ValueGenerator();

  CodecFuzzer() {
    types =
        FuzzTarget.linesOf("formats/schema.txt").stream()
            .filter(line -> line.endsWith(" - root") || line.contains(" - reply "))
            .map(line -> line.replaceFirst(" - root$|^.* - reply ", ""))
            .distinct()
            .<Class<?>>map(CodecFuzzer::classNamed)
            .toList();
  }

  @Override
  public void run(FuzzInput input) {
    fuzz(input.oneOf(types), input);
  }

  private <T> void fuzz(Class<T> type, FuzzInput input) {
    Codec<T> codec = Codec.of(type);
    if (input.oneIn(4)) {
      decode(codec, Bytes.wrap(input.rest()));
      return;
    }
    int patches = input.below(4);
    values
        .generate(type, input)
        .ifPresent(
            value -> {
              values.learn(value);
              byte[] encoded = codec.encode(value).toArray();
              for (int i = 0; i < patches && encoded.length > 0; i++) {
                input.patch(encoded, 0, encoded.length);
              }
              decode(codec, Bytes.wrap(encoded));
            });
  }

  private static <T> void decode(Codec<T> codec, Bytes bytes) {
    T value;
    try {
      value = codec.decode(bytes);
    } catch (MalformedException refused) {
      return;
    }
    Bytes encoded = codec.encode(value);
    if (!codec.encode(codec.decode(encoded)).equals(encoded)) {
      throw new AssertionError("A value changes when it is sent on: " + value);
    }
  }

  private static Class<?> classNamed(String name) {
    try {
      return Class.forName(
          "dev.keel."
              + name.replaceAll("(\\.[A-Z]\\w*)\\.", "$1\\$").replaceAll("(\\$\\w*)\\.", "$1\\$"));
    } catch (ClassNotFoundException e) {
      throw new LinkageError(name, e);
    }
  }
}
