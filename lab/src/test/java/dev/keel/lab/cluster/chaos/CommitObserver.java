package dev.keel.lab.cluster.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.checker.recording.RecordedStart;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Notes where groups have committed, a few times a second, whatever else is going on. */
final class CommitObserver implements AutoCloseable {
  private static final long GAP_MILLIS = 300;

  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final List<RecordedStart> seen = new CopyOnWriteArrayList<>();
  private final Future<?> looking;

  CommitObserver(HistoryRecorder recorder, ClusterAdmin admin, List<String> groups) {
    Runnable look =
        () ->
            groups.forEach(
                group -> recorder.describe("onlooker", admin, group).join().map(seen::add));
    looking = thread.scheduleWithFixedDelay(look, GAP_MILLIS, GAP_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Stops looking, and gives every cursor that it saw. */
  List<RecordedStart> finish() {
    assertThat(looking).isNotDone();
    thread.close();
    return List.copyOf(seen);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
