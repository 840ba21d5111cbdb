package dev.keel.lab.benchmark.control;

import dev.keel.lab.benchmark.fleet.ChildProcesses;
import dev.keel.lab.benchmark.generator.GeneratorCounts;
import dev.keel.lab.benchmark.generator.GeneratorShard;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Starts or accepts a run's generator processes, and sends them control messages. */
public final class GeneratorPool implements AutoCloseable {
  private static final Duration ARRIVAL_LIMIT = Duration.ofMinutes(5);
  private static final int CLOCK_SAMPLES = 20;

  /** Where generator processes come from. */
  public sealed interface Source {
    /** They are started here, by a command that ends with the controller's address. */
    record Local(int count, List<String> command) implements Source {}

    /** They are started by hand, on any hosts, and dial {@code listen}. */
    record Remote(int count, Address listen) implements Source {}

    int count();
  }

  /** How far a generator's clock is ahead of the controller's, give or take {@code errorNanos}. */
  private record Offset(long nanos, long errorNanos) {}

  private final Source source;
  private final ChildProcesses children = new ChildProcesses();
  private final List<ControlConnection> connections = new ArrayList<>();
  private final List<Offset> offsets = new ArrayList<>();
  private long clockErrorNanos;

  public GeneratorPool(Source source) {
    this.source = source;
  }

  /** Waits for every process, and has each begin to set up its share. */
  public void setUp(RunSpec runSpec, List<String> brokers, Path logs) throws IOException {
    try (ServerSocket door = listen(logs)) {
      door.setSoTimeout((int) ARRIVAL_LIMIT.toMillis());
      while (connections.size() < source.count()) {
        connections.add(new ControlConnection(door.accept()));
      }
    }

    broadcast(
        hand ->
            new ControlMessage.SetUp(
                runSpec, brokers, new GeneratorShard(hand, connections.size())));
  }

  public GeneratorCounts counts() throws IOException {
    return broadcast(hand -> new ControlMessage.Report());
  }

  /**
   * Has the first phase begin after {@code notice}, and gives that moment on this process's clock.
   */
  public long begin(Duration notice) throws IOException {
    for (ControlConnection hand : connections) {
      offsets.add(offsetOf(hand));
    }
    long zero = System.nanoTime() + notice.toNanos();
    broadcast(hand -> new ControlMessage.Begin(zero + offsets.get(hand).nanos()));
    return zero;
  }

  /** How far apart two generators' clocks may have been. It is known once the drain has ended. */
  public long clockErrorNanos() {
    return clockErrorNanos;
  }

  /** Clocks drift, so they are compared again. */
  public void endDrain() throws IOException {
    broadcast(hand -> new ControlMessage.EndDrain());
    for (int i = 0; i < connections.size(); i++) {
      Offset first = offsets.get(i);
      Offset last = offsetOf(connections.get(i));
      long errorAtLast = Math.abs(last.nanos() - first.nanos()) + last.errorNanos();
      clockErrorNanos = Math.max(clockErrorNanos, 2 * Math.max(first.errorNanos(), errorAtLast));
    }
  }

  public GeneratorCounts audit() throws IOException {
    return broadcast(hand -> new ControlMessage.Audit());
  }

  public List<Path> collectTraces(Path directory) throws IOException {
    broadcast(hand -> new ControlMessage.HandIn());
    List<Path> traces = new ArrayList<>();
    for (ControlConnection hand : connections) {
      traces.add(directory.resolve("trace-" + traces.size()));
      hand.receiveFile(traces.getLast());
    }
    return traces;
  }

  @Override
  public void close() throws IOException {
    for (ControlConnection hand : connections) {
      hand.close();
    }
    children.close();
  }

  private ServerSocket listen(Path logs) throws IOException {
    return switch (source) {
      case Source.Remote(int count, Address listen) ->
          new ServerSocket(listen.port(), count, InetAddress.getByName(listen.host()));
      case Source.Local(int count, List<String> command) -> {
        ServerSocket door = new ServerSocket(0, count, InetAddress.getLoopbackAddress());
        String address =
            new Address(door.getInetAddress().getHostAddress(), door.getLocalPort()).toString();
        for (int i = 0; i < count; i++) {
          children.start(
              Stream.concat(command.stream(), Stream.of(address)).toList(),
              logs.resolve("generator-" + i + ".log"));
        }
        yield door;
      }
    };
  }

  /** Sends to all before hearing any, so that they work side by side. */
  private GeneratorCounts broadcast(IntFunction<ControlMessage> controlMessage) throws IOException {
    for (int i = 0; i < connections.size(); i++) {
      connections.get(i).write(ControlMessage.class, controlMessage.apply(i));
    }
    List<GeneratorCounts> all = new ArrayList<>();
    for (ControlConnection hand : connections) {
      all.add(hand.read(ControlMessage.Status.class).counts());
    }
    return all.stream().reduce(GeneratorCounts::plus).orElseThrow();
  }

  /** One machine has one clock. */
  private Offset offsetOf(ControlConnection hand) throws IOException {
    return source instanceof Source.Local ? new Offset(0, 0) : measureOffset(hand);
  }

  /** The quickest of several round trips bounds the error best. */
  private static Offset measureOffset(ControlConnection hand) throws IOException {
    List<Offset> samples = new ArrayList<>();
    for (int i = 0; i < CLOCK_SAMPLES; i++) {
      long asked = System.nanoTime();
      hand.write(ControlMessage.class, new ControlMessage.Report());
      long theirs = hand.read(ControlMessage.Status.class).nanoTime();
      long half = (System.nanoTime() - asked) / 2;
      samples.add(new Offset(theirs - (asked + half), half));
    }
    return Collections.min(samples, Comparator.comparingLong(Offset::errorNanos));
  }
}
