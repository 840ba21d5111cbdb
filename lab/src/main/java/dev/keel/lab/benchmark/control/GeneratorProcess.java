package dev.keel.lab.benchmark.control;

import dev.keel.lab.benchmark.analysis.TraceRecorder;
import dev.keel.lab.benchmark.generator.Generator;
import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;

/** The main loop of a generator process: it obeys the controller's messages through one run. */
public final class GeneratorProcess {
  private static final Duration DIAL_LIMIT = Duration.ofMinutes(5);

  private GeneratorProcess() {}

  /** Returns when the run is over, and throws if the controller goes away before. */
  public static void work(
      Address controller, Path scratch, Function<RunSpec, SystemUnderTest> systemUnderTests)
      throws IOException, InterruptedException {
    Path trace = Files.createTempFile(scratch, "keel-trace-", "");
    trace.toFile().deleteOnExit();
    try (ControlConnection controlConnection = new ControlConnection(dial(controller))) {
      ControlMessage.SetUp setUp =
          (ControlMessage.SetUp) controlConnection.read(ControlMessage.class);
      Population population = Population.of(setUp.runSpec().workload());
      SystemClients clients =
          systemUnderTests
              .apply(setUp.runSpec())
              .connect(setUp.brokers(), Runtime.getRuntime().availableProcessors());
      try (TraceRecorder recorder = new TraceRecorder(trace, population)) {
        follow(controlConnection, new Generator(population, setUp.share(), clients, recorder));
        clients.close();
      }
      controlConnection.sendFile(trace);
    }
  }

  private static void follow(ControlConnection controlConnection, Generator generator)
      throws IOException, InterruptedException {
    for (boolean more = true; more; ) {
      answer(controlConnection, generator);
      switch (controlConnection.read(ControlMessage.class)) {
        case ControlMessage.SetUp again ->
            throw new IOException("The conductor began a second run.");
        case ControlMessage.Report report -> {}
        case ControlMessage.Begin(long zeroNanoTime) -> generator.start(zeroNanoTime);
        case ControlMessage.EndDrain end -> generator.stop();
        case ControlMessage.Audit audit -> generator.audit();
        case ControlMessage.HandIn handIn -> more = false;
      }
    }
    answer(controlConnection, generator);
  }

  private static void answer(ControlConnection controlConnection, Generator generator)
      throws IOException {
    controlConnection.write(
        ControlMessage.Status.class,
        new ControlMessage.Status(System.nanoTime(), generator.counts()));
  }

  private static Socket dial(Address controller) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + DIAL_LIMIT.toNanos();
    while (true) {
      try {
        return new Socket(controller.host(), controller.port());
      } catch (ConnectException notYet) {
        if (deadline - System.nanoTime() < 0) {
          throw notYet;
        }
        Thread.sleep(200);
      }
    }
  }
}
