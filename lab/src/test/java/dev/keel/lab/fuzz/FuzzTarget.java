package dev.keel.lab.fuzz;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import dev.keel.gateway.grpc.GrpcFuzzer;
import dev.keel.gateway.http.HttpFuzzer;
import dev.keel.kafka.KafkaFuzzer;
import dev.keel.runtime.real.FramingFuzzer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The fuzzers, and Jazzer's entry point into the one that {@code bin/fuzz} names. */
public enum FuzzTarget {
  CODEC(CodecFuzzer::new, 16),
  RECORDS(RecordFuzzer::new, 16),
  DISK(DiskFuzzer::new, 128),
  REQUESTS(RequestFuzzer::new, 1024),
  HTTP(HttpFuzzer::new, 1024),
  KAFKA(KafkaFuzzer::new, 1024),
  WIRE(FuzzTarget::framingAndGrpc, 16);

  private static @Nullable Consumer<byte[]> chosen;

  @SuppressWarnings("ImmutableEnumChecker") // A constructor.
  private final Supplier<Fuzzer> factory;

  private final long maxAllocatedBytes;

  /** The limit is on all that one input allocates, a simulated cluster's garbage included. */
  FuzzTarget(Supplier<Fuzzer> factory, long maxAllocatedMebibytes) {
    this.factory = factory;
    this.maxAllocatedBytes = maxAllocatedMebibytes << 20;
  }

  private static Fuzzer framingAndGrpc() {
    List<Fuzzer> both = List.of(new FramingFuzzer(), new GrpcFuzzer());
    return input -> input.oneOf(both).run(input);
  }

  public static void fuzzerInitialize(String[] arguments) {
    chosen = valueOf(arguments[0].toUpperCase(Locale.ROOT)).start();
  }

  public static void fuzzerTestOneInput(byte[] input) {
    requireNonNull(chosen).accept(input);
  }

  Consumer<byte[]> start() {
    Fuzzer fuzzer = factory.get();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var classes = ManagementFactory.getClassLoadingMXBean();
    return input -> {
      long loaded = classes.getTotalLoadedClassCount();
      long before = threads.getCurrentThreadAllocatedBytes();
      fuzzer.run(new FuzzInput(input));
      long allocated = threads.getCurrentThreadAllocatedBytes() - before;
      // Jazzer instruments a class on the thread that loads it. The small heap bounds such an
      // input.
      if (allocated > maxAllocatedBytes && classes.getTotalLoadedClassCount() == loaded) {
        throw new AssertionError(
            "An input of " + input.length + " bytes allocated " + allocated + ".");
      }
    };
  }

  /** One input a line, in base64. */
  List<byte[]> corpus() {
    return linesOf("lab/fuzz/" + name().toLowerCase(Locale.ROOT) + ".txt").stream()
        .map(Base64.getDecoder()::decode)
        .toList();
  }

  /** Maven runs tests in the module's directory, and {@code bin/fuzz} runs them in the root. */
  static List<String> linesOf(String pathFromRoot) {
    Path path = Path.of(pathFromRoot);
    try {
      return Files.readAllLines(Files.exists(path) ? path : Path.of("..").resolve(path));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
