package dev.keel.lab.benchmark.generator;

import dev.keel.lab.benchmark.analysis.TraceRecorder;
import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.workload.Population;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The clients, recorder and counters that all feeds and members of one generator process share. */
final class GeneratorContext {
  /** A part that a thread plays. */
  interface Part {
    void play() throws InterruptedException;
  }

  final Population population;
  final SystemClients clients;
  final TraceRecorder recorder;
  final Payloads payloads;
  final RunClock clock = new RunClock();

  // Running counts, for showing progress and for seeing when the drain may end. No figure rests on
  // them.
  final LongAdder unassigned = new LongAdder();
  final LongAdder due = new LongAdder();
  final LongAdder answered = new LongAdder();
  final LongAdder pairsDue = new LongAdder();
  final LongAdder delivered = new LongAdder();

  private final Queue<String> problems = new ConcurrentLinkedQueue<>();
  private volatile boolean over;

  GeneratorContext(Population population, SystemClients clients, TraceRecorder recorder) {
    this.population = population;
    this.clients = clients;
    this.recorder = recorder;
    this.payloads = new Payloads(population);
  }

  /** A part that throws spoils the run, since its share of the load is then missing. */
  Thread start(Thread.Builder threads, String name, Part part) {
    return threads
        .name(name)
        .start(
            () -> {
              try {
                part.play();
              } catch (InterruptedException | RuntimeException | Error e) {
                problems.add(name + " failed: " + e);
              }
            });
  }

  List<String> problems() {
    return problems.stream().limit(5).toList();
  }

  /** Whether the drain has ended. */
  boolean isOver() {
    return over;
  }

  void end() {
    over = true;
  }

  /** The event in a record. If there is none, the record is noted as invented. */
  Payloads.@Nullable Event recognise(String topic, int number, ByteBuffer key, ByteBuffer value) {
    Payloads.Event event = payloads.recognise(number, key, value);
    if (event == null) {
      recorder.invented(
          "A record of "
              + value.remaining()
              + " bytes in "
              + topic
              + " is not one that was sent there.");
    }
    return event;
  }
}
