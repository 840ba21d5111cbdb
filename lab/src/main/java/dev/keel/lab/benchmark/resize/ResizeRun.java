package dev.keel.lab.benchmark.resize;

import dev.keel.client.internal.InternalClient;
import dev.keel.lab.benchmark.BenchmarkRun;
import dev.keel.lab.benchmark.Deployment;
import dev.keel.lab.benchmark.control.RunSpec;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.result.ResultTable;
import dev.keel.lab.benchmark.result.RunResult;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import dev.keel.lab.benchmark.workload.Workload;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * A benchmark run, during which {@link ResizeSteps} change the cluster. Every second counts towards
 * the longest stall, since the workload has no fault.
 */
public record ResizeRun(String name, RunSpec spec, SystemUnderTest keel, Path data, Path scratch) {
  private static final double LONGEST_STALL_MILLIS = 2000;
  private static final String LOAD_ENDED = "The load ended before the last step did.";

  /** Gives a sentence for each goal that was missed. */
  public List<String> run(Consumer<String> out) throws IOException, InterruptedException {
    int founders = spec.workload().brokers();
    try (ServerFleet fleet =
        ServerFleet.startFirst(founders, keel, 2 * founders, false, data.resolve("brokers"))) {
      List<String> brokers = fleet.addresses().subList(0, founders);
      try (InternalClient client = InternalClient.connect(String.join(",", brokers));
          HttpClient http = HttpClient.newHttpClient()) {
        var steps = new ResizeSteps(fleet, client.clusterAdmin(), http, out);
        var operator = new FutureTask<>(() -> performUnderLoad(steps));
        Thread.ofPlatform().name("operator").daemon().start(operator);
        RunResult result;
        try {
          result =
              new BenchmarkRun(
                      name,
                      spec,
                      keel,
                      new Deployment(brokers, 0, null, data, scratch),
                      progress -> {})
                  .run();
        } finally {
          operator.cancel(true);
        }
        out.accept(ResultTable.print(result).stripTrailing());
        result.scores().timeline().stream()
            .filter(second -> second.maxMs() > LONGEST_STALL_MILLIS / 2)
            .forEach(
                second ->
                    out.accept(
                        "Second %d had a wait of %.0f ms."
                            .formatted(second.second(), second.maxMs())));
        List<String> misses = new ArrayList<>(missesOf(operator));
        misses.addAll(result.errors());
        misses.addAll(fleet.unexpectedExits());
        Double stallMillis = result.scores().stallMaxMs();
        if (stallMillis != null && stallMillis > LONGEST_STALL_MILLIS) {
          misses.add("A stall lasted over 2 s.");
        }
        return misses;
      }
    }
  }

  private List<String> performUnderLoad(ResizeSteps steps) throws Exception {
    Workload workload = spec.workload();
    steps.awaitLoad();
    Thread.sleep(Duration.ofNanos(workload.scored().fromNanos()));
    List<String> misses = new ArrayList<>(steps.perform());
    if (steps.sinceLoadBegan().toNanos() > workload.scored().toNanos()) {
      misses.add(LOAD_ENDED);
    }
    return misses;
  }

  private static List<String> missesOf(FutureTask<List<String>> operator)
      throws InterruptedException {
    try {
      return operator.isCancelled() ? List.of(LOAD_ENDED) : operator.get();
    } catch (ExecutionException e) {
      return List.of("A step failed: " + e.getCause());
    }
  }
}
