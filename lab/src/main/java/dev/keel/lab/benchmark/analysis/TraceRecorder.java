package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.analysis.TraceLayout.Rows;
import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.workload.Population;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * Writes down what one generator process saw, for the {@link RunAnalyzer}. Any thread may call it.
 * Times are nanoseconds from the start of the first phase.
 */
@SuppressWarnings("EnumOrdinal") // A trace is read by the build that wrote it.
public final class TraceRecorder implements AutoCloseable {
  private static final int LONGEST_DESCRIPTION = 200;

  private final TraceLayout layout;
  private final TraceWriter trace;

  public TraceRecorder(Path file, Population population) {
    layout = TraceLayout.of(population);
    trace = new TraceWriter(file, layout);
  }

  /**
   * A publish was answered. An event that was never offered, or never answered, has no row.
   *
   * @param offeredNanos just before it was handed to the library
   * @param lagNanos how late the generator was, apart from time blocked by the client
   */
  public void sent(
      long event,
      int topic,
      int key,
      long offeredNanos,
      long lagNanos,
      long answeredNanos,
      CallResult answer) {
    trace.add(
        layout.stream(Rows.SENT, topic, key),
        event,
        topic,
        key,
        offeredNanos,
        lagNanos,
        answeredNanos - offeredNanos,
        answer.ordinal());
  }

  /**
   * A member's application code holds an event.
   *
   * @param life how often the member has restarted
   * @param ordinal counts the member's deliveries from 0, across lives
   * @param polledNanos when the poll returned it
   * @param heldNanos when application code held it, which is later in a slow group
   */
  public void delivered(
      long event,
      int topic,
      int key,
      int member,
      int life,
      long ordinal,
      long generation,
      long polledNanos,
      long heldNanos) {
    trace.add(
        layout.stream(Rows.DELIVERED, topic, key),
        event,
        topic,
        key,
        member,
        life,
        ordinal,
        generation,
        polledNanos,
        heldNanos - polledNanos);
  }

  /**
   * A commit has ended. It covers that life's deliveries with a lower ordinal. One that never ended
   * is {@link CallResult#UNKNOWN}, and ends at {@link Long#MAX_VALUE}.
   */
  public void committed(
      int member,
      int life,
      long ordinal,
      long dueNanos,
      long startNanos,
      long endNanos,
      CallResult answer) {
    trace.add(
        TraceLayout.COMMITS,
        member,
        life,
        ordinal,
        dueNanos,
        startNanos,
        endNanos,
        answer.ordinal());
  }

  /** The audit read an event. One thread gives all of a key's events, in the order read. */
  public void audited(long event, int topic, int key) {
    trace.add(layout.stream(Rows.AUDITED, topic, key), event, topic, key);
  }

  /** The audit could not read all of a key's topic, so what it lacks need not be lost. */
  public void unreadable(int topic, int key) {
    trace.add(layout.stream(Rows.UNREADABLE, topic, key), topic);
  }

  /** A record failed its checksum, or could not be decoded. */
  public void invented(String what) {
    int length = Math.min(what.length(), LONGEST_DESCRIPTION);
    trace.add(
        TraceLayout.INVENTIONS,
        IntStream.concat(IntStream.of(length), what.chars().limit(length))
            .asLongStream()
            .toArray());
  }

  /** Finishes the trace. The analyzer accepts none that was not finished. */
  @Override
  public void close() {
    trace.close();
  }
}
