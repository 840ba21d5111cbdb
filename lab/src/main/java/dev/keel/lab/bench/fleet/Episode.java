package dev.keel.lab.bench.fleet;

import dev.keel.lab.workload.Fault;
import dev.keel.lab.workload.Span;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** One fault of a file: it is aimed, strikes, lasts its time, and is undone. */
final class Episode {
  /** A fault that begins or ends later than this is not the one that the file describes. */
  static final long SLACK_NANOS = Span.nanos(2);

  private final Scene scene;
  private final Fault fault;
  private final Survey survey;
  private final Aftermath aftermath;
  private final long atNanos;
  private final long untilNanos;
  private final CompletableFuture<List<Integer>> aimed = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile long startedNanos;
  private volatile boolean applied;
  private volatile String note = "It had not been undone when the run ended.";

  Episode(Scene scene, Fault fault, Supplier<long[]> recordsSent) {
    this.scene = scene;
    this.fault = fault;
    survey = new Survey(fault, scene, recordsSent);
    aftermath = new Aftermath(scene, fault);
    atNanos = Span.nanos(fault.atS());
    untilNanos = fault.forS() == 0 ? Long.MAX_VALUE : Span.nanos(fault.atS() + fault.forS());
    startedNanos = atNanos;
  }

  /** Blocks until it is over. {@code earlier} are the episodes before it in the file. */
  void play(List<Episode> earlier) {
    try {
      if (!scene.timeline().reach(atNanos)) {
        throw new IllegalStateException("The run ended before its time.");
      }
      List<Integer> targets = aim(earlier);
      aimed.complete(targets);
      strike(targets);
      applied = true;
    } catch (CompletionException e) {
      note = "Its targets could not be found out in time: " + e.getCause();
    } catch (RuntimeException e) {
      note = Objects.requireNonNullElse(e.getMessage(), e.toString());
    } finally {
      aimed.complete(List.of());
      ended.complete(null);
    }
  }

  FaultRunner.Applied result() {
    String uncounted = applied && !aftermath.isCounted() ? " Moved groups are not known." : "";
    return new FaultRunner.Applied(
        fault,
        applied,
        aimed.getNow(List.of()),
        startedNanos,
        aftermath.groupsMoved(),
        aftermath.repairSeconds(),
        (note + uncounted).strip());
  }

  private List<Integer> aim(List<Episode> earlier) {
    Set<Integer> busy = new HashSet<>();
    for (Episode other : earlier) {
      if (other.untilNanos > atNanos) {
        busy.addAll(other.aimed.join());
      } else {
        other.ended.join();
      }
    }
    List<Integer> previous = earlier.isEmpty() ? List.of() : earlier.getLast().aimed.join();
    List<Integer> targets = survey.choose(earlier.size(), busy, previous);
    if (targets.isEmpty()) {
      throw new IllegalStateException("The fault before it had no targets.");
    }
    return targets;
  }

  private void strike(List<Integer> targets) {
    Timeline timeline = scene.timeline();
    startedNanos = timeline.now();
    aftermath.watch(survey.coordinators());
    Harm harm = new Harm(scene.fleet(), timeline, targets);
    Runnable undo = harm.inflict(fault.kind(), untilNanos);
    note = "";
    if (fault.forS() > 0) {
      if (!timeline.reach(untilNanos)) {
        note = "It was undone early, as the run had ended.";
      }
      undo.run();
      requireOnTime("ended", timeline.now() - untilNanos);
    }
    requireOnTime("began", startedNanos - atNanos);
  }

  private static void requireOnTime(String verb, long lateNanos) {
    if (lateNanos > SLACK_NANOS) {
      throw new IllegalStateException("It %s %d ms late.".formatted(verb, lateNanos / 1_000_000));
    }
  }
}
