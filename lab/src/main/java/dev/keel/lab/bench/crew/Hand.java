package dev.keel.lab.bench.crew;

import dev.keel.lab.bench.generator.Generator;
import dev.keel.lab.bench.judge.Recorder;
import dev.keel.lab.bench.system.Clients;
import dev.keel.lab.bench.system.Contender;
import dev.keel.lab.workload.Cast;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;

/** The life of one generator process: it follows its conductor's cues through one run. */
public final class Hand {
  private static final Duration DIAL_LIMIT = Duration.ofMinutes(5);

  private Hand() {}

  /** Returns when the run is over, and throws if the conductor goes away before. */
  public static void work(Address conductor, Path scratch, Function<String, Contender> contenders)
      throws IOException, InterruptedException {
    Path trace = Files.createTempFile(scratch, "keel-trace-", "");
    trace.toFile().deleteOnExit();
    try (Intercom intercom = new Intercom(dial(conductor))) {
      Cue.SetUp setUp = (Cue.SetUp) intercom.read(Cue.class);
      Cast cast = Cast.of(setUp.script().workload());
      Clients clients =
          contenders
              .apply(setUp.script().system())
              .connect(setUp.brokers(), Runtime.getRuntime().availableProcessors());
      try (Recorder recorder = new Recorder(trace, cast)) {
        follow(intercom, new Generator(cast, setUp.share(), clients, recorder));
        clients.close();
      }
      intercom.sendFile(trace);
    }
  }

  private static void follow(Intercom intercom, Generator generator)
      throws IOException, InterruptedException {
    for (boolean more = true; more; ) {
      answer(intercom, generator);
      switch (intercom.read(Cue.class)) {
        case Cue.SetUp again -> throw new IOException("The conductor began a second run.");
        case Cue.Report report -> {}
        case Cue.Begin(long zeroNanoTime) -> generator.start(zeroNanoTime);
        case Cue.EndDrain end -> generator.stop();
        case Cue.Audit audit -> generator.audit();
        case Cue.HandIn handIn -> more = false;
      }
    }
    answer(intercom, generator);
  }

  private static void answer(Intercom intercom, Generator generator) throws IOException {
    intercom.write(Cue.Status.class, new Cue.Status(System.nanoTime(), generator.counts()));
  }

  private static Socket dial(Address conductor) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + DIAL_LIMIT.toNanos();
    while (true) {
      try {
        return new Socket(conductor.host(), conductor.port());
      } catch (ConnectException notYet) {
        if (deadline - System.nanoTime() < 0) {
          throw notYet;
        }
        Thread.sleep(200);
      }
    }
  }
}
